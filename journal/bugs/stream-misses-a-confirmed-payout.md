# A resumed stream corrected only the newest undone payout

An independent test of the core found this on real processes. A node saw one payout confirmed, and was stopped while a second was mined. A reorg of seven blocks undid both. A stream that was resumed there corrected the second, and left the first with a dead txid for good.

## Cause

The id named only the second payout, since the first was confirmed. The node compared its record of undone payouts with the id's counts as they came. Those lay past all that it had read, so it took them for the winning branch's.

## Fix

If no named payout is still mined, the node compares its record with the rewound counts too. We also considered naming the newest confirmed payout in each id. That would reach only one payout further back, so we did not build it.

## Attacked independently

Our first version always made the second comparison. On real processes, a second reorg then repeated a payout that the first had replaced long before. The node now makes it only if none of its records fits the counts as they came.
`a_second_reorg_repeats_nothing_of_one_that_was_corrected_before` failed before that repair.

## Cost, and what stays open

A node that has missed the undone payout may still repeat the one before it, if an earlier reorg had replaced that. An id that names no payout gets no correction from a node that missed the last one's sixth block, which is [an open bug](resumed-stream-keeps-a-dead-txid.md#what-stays-open).

## Test

`a_node_that_missed_the_last_undone_payout_still_corrects_the_confirmed_ones_before_it` failed before the fix.
