# A stream kept a `lost` that a deep reorg had undone

An independent check of clients' records undid a lost deposit that had seven confirmations. A lookup then said `unconfirmed`, and the open stream said nothing.

## Cause

A stream stopped asking about every final entry, and soon forgot it. But only `saved` outlasts a deep reorg.

## Fix

It now forgets only saved entries. It asks about another final one while that lies above the block at which its last round ended, and about all of them once a reorg has replaced that block. That rule also replaces the exception which kept thefts.

## Cost

A stream holds a few hundred bytes for each lost or reclaimed deposit, as it does for each that waits. They are charged to its connection.

## Test

`a_final_deposit_that_is_not_saved_is_reported_once_a_deep_reorg_has_undone_it` failed before.
