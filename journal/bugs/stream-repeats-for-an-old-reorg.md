# A stream repeated payments for a reorg from before it began

An independent test of the core found this on real processes. A client read the history from a node that had missed a reorg of one block. It lost its connection between `paid` and `confirmed`, resumed at a node that had seen the reorg, and got each `paid` again. That breaks promise 36.

## Cause

An id named no payout that was buried when it was reported, unless that node had a record of a reorg there. So the other node took the id for [counts from the undone block](resumed-stream-keeps-a-dead-txid.md).

## Fix

An id names its last payout until the client has had that one's `confirmed`. From then on, the counts themselves rule out a shallow reorg.

## What stays open

Counts do not rule out a deep reorg, and a cursor of two numbers rules out none. Naming the last payout in every id would, but then the Rust client of 0.2.0 could resume from no id after the first payment. A repeat with the same txid is the lesser harm.
`another_node_repeats_nothing_for_an_old_reorg_although_the_id_is_counts_alone` is expected to fail.

## Cost

More ids have a part with a dot while a client reads the history.

## Test

`another_node_repeats_nothing_for_a_reorg_from_before_the_stream` failed before the fix.
