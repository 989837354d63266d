# Old disks denied a seal whose payout their servers showed late

## How it showed

An independent tester found it on real processes. All four devices came back with old disks, out of the other nodes' reach, behind Basalt servers that did not yet show a seal's payout.
When the servers had caught up, the devices still called the withdrawal provisional.

## Cause

A device [looked for such a payout](old-disks-deny-an-emergency-payouts-seal.md) only once, as it rejoined.

## Fix

Until a block that is younger than its rejoining is final, a device now checks each new payout that relies on an older or an unknown block. If no seal, lock or pledge explains that block, it suspects a seal.
That holds for a payout by either leaf. It holds after a plain restart too, since the devices that vouched for this one may have lagged as well. A device now also votes nil while it suspects a seal.

A device that had left office never reviewed its suspicion, so it could refuse to sign in a later emergency. Two reviewers saw that from reading, and the simulation showed that the suspicion stayed.
It now ends when the block is final.

## Cost

Soon after a start, a device that has not signed an emergency payout may hold back its word and its vote until a signer has told it of the pledge. If every signer is gone, it waits until the payout is buried.

## What remains

Answers and votes that were given while the servers lagged cannot be taken back. That is [bug 3](03-old-disks.md#what-remains) as if there were no payout.
A block's age was at first judged by the device's clock. It is now judged by [a stamp](clock-behind-ends-a-doubt.md#fix).

## Tests

In `testing/sim/tests/network/lost_disks.rs`, `nor_once_a_lagging_server_has_shown_them_that_payout`, `nor_once_it_has_shown_them_a_payout_by_both_layers`
and `a_device_that_has_left_office_stops_suspecting_a_seal` each fail without their part of the fix.

## Checked independently

The first case was run once more on real processes. All four devices suspected the seal once their servers had caught up, and said `not_ready` until the cut healed.
The change was also read, and no fault was found. A payout by both layers and a device that leaves office were not staged.

The tests' setup has since come to wait until the pending payout is that of their withdrawal. A second check turned each rule off again. Without the check of late payouts all three fail, and so does
`nor_if_their_clocks_were_behind_that_seals_block_when_they_rejoined`. Without the correction for the clock only that one fails, and without the end of a retired device's suspicion only the test for that does.
