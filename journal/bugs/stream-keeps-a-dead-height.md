# A stream kept a deposit's dead height

An independent test of the clients paused a node while a reorg of three blocks moved a waiting payment. The node's open stream stayed at height 4 and `reclaim_from` 1012, while the same node answered 8 and 1016. That breaks promise 98.

## Cause

A stream reports a deposit when one of some chosen fields changes, and the heights were not among them. A node that sees both branches reports `unconfirmed` in between, which hid the gap.

## Fix

Both heights now count. It costs a stream 16 bytes for each deposit that it tracks.

## Test

`a_deposit_is_reported_again_when_a_reorg_has_moved_it` failed before the fix. The case that first showed it passes.
