# A device with a hidden seal refused the recovery seal of the same block

## How it showed

[The model of progress](../when-to-take-a-floor.md#the-model) found it on its first run, after the other fixes. We have not shown it on real processes.

One device assembles a seal and loses power. The others reboot, and make a recovery seal of that very block, under a higher number. If the first device is then needed for a quorum, nothing is sealed again.

## Cause

A seal had to raise the height or the office, so the device refused the second one. It could then never match its peers' claims, and only ready devices help with a recovery. The first model of the vouch had seen devices that "hold one block under two numbers", but did not know that such a device is not ready.

## Fix

A node takes a seal of its last seal's block if that has the block's highest number. No device votes for such a statement as usual. The model of safety holds with this rule.

## Cost

None. Every node that lacks the first seal already took the second.

## Tests

`a_recovery_seal_of_the_last_seals_own_block_is_taken_but_no_device_votes_for_that_as_usual`.
