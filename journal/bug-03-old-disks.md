# Bug 3: devices with old disks denied and undid seals

## How it showed

Six devices that were restored from backups, and cut off together, denied saved withdrawals for as long as the split lasted. Seven, with the four that had missed a seal, undid it.

## Cause

As in [bug 2](bug-02-empty-disks.md), but an old disk looks like any other. Five devices that had all been rolled back confirmed each other's chain.

## Fix

A disk can only go back while its process is down. So every start is treated as a possible loss, and only devices that have rejoined and kept running vouch for others.
Where five of those cannot be found, the devices wait for all 15, for five operators or for the deadline, and their status says for whom.

Before a deadline, a seal now survives ten old disks instead of six, and any number while a node that holds it can be reached. No group of restarted devices answers a client until it has rejoined.

We considered letting 11 devices go on by themselves after some hours. That would only make the loss wait for a longer split, so we left the decision to people.

## What remains

The bug is open in two cases, which the README lists.

1. All 11 signers of a seal come back with old or empty disks, no more than ten of them empty, and every node that holds the seal is out of reach. The 15 devices then see exactly what they
   see after a power cut just before that seal. A rule that stops one stops the other, so it would need operators after every power cut.
2. After a deadline, four signers with old disks and the four that missed the seal are eight devices, which is all that the emergency may ask for.

A payout that has been mined exposes both, since it names its block. One that is only in Basalt's mempool is not used as evidence.

## Cost

Availability. If fewer than five devices keep running and one of the 15 is dead, nothing is saved or paid until five operators act. Eleven devices used to go on by themselves, and
`after_a_power_cut_three_of_four_devices_go_on_by_themselves` is expected to fail.

## Tests

In `sim/tests/network/lost_disks.rs`: `seven_old_disks_do_not_undo_a_seal`, `ten_old_disks_do_not_undo_a_seal` and
`after_a_power_cut_eleven_devices_say_whom_they_wait_for_and_go_on_when_five_operators_vouch`. Two are expected to fail:
`the_old_disks_of_all_its_signers_do_not_undo_a_seal_that_one_follower_holds` and `four_old_disks_do_not_undo_a_seal_after_the_deadline`.

On real processes, the acts `amnesia`, `empty_disks` and `old_disks` of `scripts/promises` (seed 11) gave no wrong answer after the fix. We did not run `mass_amnesia`, which is the first case above.

## Checked independently

We read the rules for rejoining, and ran the tests above. The ten old disks are survived only while no device lies: a device with an old disk waits for just five others, of which only one need have signed the seal.
[The assumptions](../docs/security.md#what-is-assumed) now say so. We did not raise that number, since every ordinary restart would pay for it.
