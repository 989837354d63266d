# A resumed stream corrected only the newest undone payout

An independent test of the core found this on real processes. A node saw one payout confirmed, and was stopped while a second was mined. A reorg of seven blocks undid both. A stream that was resumed there corrected the second, and left the first with a dead txid for good.

## Cause

The id named only the second payout, since the first was confirmed. The node compared its record of undone payouts with the id's counts as they came. Those lay past all that it had read, so it took them for the winning branch's.

## Fix

If no named payout is still mined, the node compares its record with the rewound counts too. We also considered naming the newest confirmed payout in each id. That would reach only one payout further back, so we did not build it.

## Cost

After a reorg, a stream may also repeat the payout before the undone one, if an earlier reorg had replaced that.

## Test

`a_node_that_missed_the_last_undone_payout_still_corrects_the_confirmed_ones_before_it` failed before the fix.
