# A stream that resumed from bare counts kept a dead txid

## How it showed

In an independent test of the known issues, a client resumed from the three counts of its last event, at a node that had been down while Basalt mined and undid that payment. It never heard of the new payout.

## Cause

Bare counts name no branch, and the node corrected them only for the reorgs that it had seen itself.

## Fix

A cursor that names no payout hears again every payment that it has not heard confirmed. Refusing bare counts would have left the clients of a pruning node no way to start.

## Cost

Such a client gets up to six blocks' `paid` events twice. A reorg of six or more, or a cursor without the third count, is still corrected only by a node that saw it, so the guide still asks for the whole id.

## Test

`bare_counts_hear_their_unconfirmed_payments_again_at_a_node_that_missed_the_reorg` in `server/src/stream_position/tests.rs`.
