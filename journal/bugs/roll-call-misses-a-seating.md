# A roll call missed a change of office on a block that was sealed already

## How it showed

An independent tester suspected it from reading, and we showed it in the simulation. Mining paused after an election, so the winners were seated by a second seal of the same block.
One device precommitted that seal, and was cut off with another that had missed it. Their roll calls succeeded, so they showed the old committee while other nodes showed the new one.

## Cause

A device's word named its open precommit [by its height alone](26-own-precommit.md). This seal does not raise the height, so every node seemed to have reached it.

## Fix

A word also names the number of a change of office that its device has precommitted. It counts as reached only at a node that has that seal.

In an emergency that seal may never come. So the device stops naming it once an emergency payout has settled its block or a later one, and makes such a payout itself if nobody withdraws, [as for any other lock](locked-survivors-silence-the-emergency.md).

## Cost

A word is eight bytes longer, in version 3 of the peer protocol. A call that arrives during such a seal waits for it, as it does during any other.

## What remains

After that settlement the survivors answer from the old office, even if devices out of their reach have decided the seal. They see just what they would if those devices had died before deciding it, so waiting would close the emergency path for good.
It ends when a node brings the seal, or Basalt shows the handover.

## Tests

In `testing/sim/tests/network/lost_disks.rs`, `nor_does_it_deny_a_seating_on_a_block_that_was_sealed_already` failed before. `survivors_that_are_locked_on_such_a_seating_answer_again_after_the_deadline` fails if they make no payout.
`nor_does_it_deny_that_seating_once_an_emergency_payout_has_settled_a_later_block` was expected to fail, until [a later fix](survivors-deny-a-seating.md).

The same tester suspected that a node whose Basalt server is syncing could deny a settlement, since its roll calls ignore Basalt's height. They still compare [what is final](settled-at-one-node-after-a-reorg.md#the-other-direction).
`a_node_without_basalt_denies_no_settlement_although_seven_devices_lag` in `stale_basalt.rs` shows that, and needed no change.

## Checked independently

The change to a device's word was read, and no fault was found. The case itself was not staged on real processes. Networks of 4 and 7 devices ran for two minutes each past a deadline, with restarts, cuts and Basalt reorgs, and the larger one seated two new sets.
They denied no saved withdrawal and paid each once, but their answers about the committee were not judged.
