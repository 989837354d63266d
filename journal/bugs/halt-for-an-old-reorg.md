# Bug: a syncing node halted for a reorg that was long over

## How it showed

An independent test of older leads wiped a node after the network had recovered from a deep reorg. In two of four runs it logged that signing had stopped, and in one its status said `halted`.

## Cause

Custody raises the alarm whenever Basalt lacks a credit that the node's newest seal holds. A syncing node passes such seals before it gets the one that rewinds them.

## Fix

The alarm halts a node only once its peers have confirmed its chain, since its start and since they last showed it to be behind. Until then it is not ready, so it signs nothing either way. Custody's own state and checks are as they were.

## Cost

A node that restarts during a true halt says `catching_up` until its peers confirm its chain, or [it finds itself cut off](restart-drops-the-halt.md). One gap is left, which [an earlier review](../checks/last-review.md) found: if a second reorg takes the books back before the first rewind's seal arrives, the alarm is missing until they have caught up.

## Tests

The tester's case is a race. `a_node_that_was_down_during_a_recovery_does_not_halt_for_it_afterwards` stages the order in the simulation, and also shows that a restart during the halt halts again.
