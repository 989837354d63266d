# A wiped node did not know what a deposit with a memo had paid

## How it showed

An independent check of clients' records found it on real processes. A reorg undid a handover and no credit, and the deposit was mined again ahead of the handover. A wiped node then had no `paid` and no `fee` in its final entry, feed and statement, where other nodes had both.

## Cause

The books find such a deposit without its transaction. [An earlier fix](memo-deposit-loses-what-it-paid.md) had a row keep what it knew from the stale branch, which a new node never reads.

## Fix

A claim is its share less the deposit fee of the block that names the address, so every node now adds the two. That follows from the best chain alone, and replaces the earlier fix.

A row that release 0.2.0 stored without `paid` was [mended later](upgrade-leaves-paid-unknown.md).

## Tests

`a_wiped_node_knows_what_a_deposit_paid_that_a_reorg_put_ahead_of_the_handover_to_its_address` failed before the fix, and the first case now passes.
The earlier fix's test let a wiped node withhold its feed until a peer had sent the transaction. It now demands the right feed at once.
