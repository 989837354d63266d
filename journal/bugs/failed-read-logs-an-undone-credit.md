# A failed disk read logged that a reorg had undone a deposit

## How it showed

An independent tester made single reads of a running node's store fail. Before it stopped for the right reason, the node usually logged that Basalt had undone a deposit, and named a sound one.
No client saw that alarm and nothing stored it, but an operator who read the log was sent to the wrong part of the runbook.

## Cause

A store that has failed shows every row as missing until the end of the step, when the node stops. The newest credit was one of those rows.

## Fix

A recovery begins only if the store is still sound after that row was read. This costs nothing.

## Tests

`a_credit_that_cannot_be_read_is_not_taken_for_an_undone_one`, in `crates/cosign/tests/custody/recovery.rs`, fails without the fix.

## Checked independently

The first case was run again on real processes under load. Over 150 failed or corrupted reads stopped a node or made it set its store aside. No log said that signing had stopped, and the audit passed.
