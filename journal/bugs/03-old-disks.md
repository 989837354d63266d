# Bug 3: devices with old disks denied and undid seals

## How it showed

Six devices that were restored from backups, and cut off together, denied saved withdrawals for as long as the split lasted. Seven, with the four that had missed a seal, undid it.

## Cause

As in [bug 2](02-empty-disks.md), but an old disk looks like any other. Five devices that had all been rolled back confirmed each other's chain.

## Fix

A disk can only go back while its process is down. So every start is treated as a possible loss, and only devices that have rejoined and kept running vouch for others.
Where five of those cannot be found, the devices wait for all 15, for five operators or for the deadline, and their status says for whom.

Before a deadline, a seal now survives ten old disks instead of six, and any number while a node that holds it can be reached. No group of restarted devices answers a client until it has rejoined.

We considered letting 11 devices go on by themselves after some hours. That would only make the loss wait for a longer split, so we left the decision to people.

## What remains

The bug is open in two cases, which the README lists, and in a third [during a network's first seal](02-empty-disks.md#giving-up-rounds-checked-independently).

1. All 11 signers of a seal come back with old or empty disks, no more than ten of them empty, and every node that holds the seal is out of reach. The 15 devices then see exactly what they
   see after a power cut just before that seal. A rule that stops one stops the other, so it would need operators after every power cut.
2. After a deadline, four signers with old disks and the four that missed the seal are eight devices, which is all that the emergency may ask for.

A payout exposes both, since it names its block, and it need only have reached [Basalt's mempool](#the-mempool-as-a-witness).

No rule can close the rest. Take the run in which the seal was made and the disks went back, and the run in which the power failed when those backups were taken, while the nodes now out of reach died for good. Every disk
that can be reached, every message and all of Basalt are the same in both, so any rule acts alike in both. If it goes on, it undoes the seal in the first. If it waits, one dead follower stops the second for ever, and after a deadline it
takes away the emergency path. Only a witness outside the disks, such as a counter in each device's hardware, could tell them apart.

## Cost

Availability. If fewer than five devices keep running and one of the 15 is dead, nothing is saved or paid until five operators act. Eleven devices used to go on by themselves, and
`after_a_power_cut_three_of_four_devices_go_on_by_themselves` is expected to fail.

A hostile device can cause the same wait, and simulation seed 1006557 fails for that reason. A power cut left the newest seal with the hostile device alone, which named it and never handed it over. The seed passes if that device is made to serve it.
The others cannot pass over its word, since an honest device behind a bad link would look the same, and their own disks may be old. Nor would a rule for named seals help, since the device could keep silent instead.
`they_do_so_although_that_one_is_hostile_and_holds_it_back` is expected to fail. Its device now withholds every seal by design, where it did so by chance.
That was checked independently: the devices go on, and the test reports it, once they are made to count a memory whose seal they lack.

## Tests

In `sim/tests/network/lost_disks.rs`: `seven_old_disks_do_not_undo_a_seal`, `ten_old_disks_do_not_undo_a_seal` and
`after_a_power_cut_eleven_devices_say_whom_they_wait_for_and_go_on_when_five_operators_vouch`. Two are expected to fail:
`the_old_disks_of_all_its_signers_do_not_undo_a_seal_that_one_follower_holds` and `four_old_disks_do_not_undo_a_seal_after_the_deadline`.

On real processes, the acts `amnesia`, `empty_disks` and `old_disks` of `scripts/promises` (seed 11) gave no wrong answer after the fix. `mass_amnesia` and `total_amnesia` were [run later](#the-mempool-as-a-witness).

## Checked independently

We read the rules for rejoining, and ran the tests above. The ten old disks are survived only while no device lies: a device with an old disk waits for just five others, of which only one need have signed the seal.
[The assumptions](../../docs/security.md#what-is-assumed) now say so. We did not raise that number, since every ordinary restart would pay for it.

## The mempool as a witness

A payout follows the seal of a withdrawal within moments, and Basalt takes none without both layers' signatures. A device that does not rejoin by the plain rule, with its own disk and from five that kept running,
now first polls the mempool, and waits until it holds a seal of the block that the newest payout relies on. Knowing the block would not do, since it could still seal a rival. Its status says which seal it lacks.

Nobody short of both layers can use that to hold a device back: only a spend of the mined baton counts, and an old payout that is published late names a block that was sealed. A power cut can take the newest seal from every node,
so a lock that leads through that block does as well as the seal. A payout by the emergency leaf [counts unless a device has pledged its block](old-disks-deny-an-emergency-payouts-seal.md). An operator's word overrides the wait.

`the_old_disks_of_both_layers_do_not_undo_a_seal_whose_payout_is_pending` rolls back every node but one follower, and failed before. `devices_go_on_after_a_power_cut_has_taken_the_seal_of_a_pending_payout_from_every_node` fails
if locks are not accepted. What stays exposed is a seal whose withdrawals no payout covers yet, as when payments are held up, and a seal that holds only transfers or credits.

We looked for other witnesses by reading. Members that hold the seal already are one: an attestation names the last seal that its member knows, and counts for no seal up to that number. They also offer that seal to any device
that they reach. So the open cases need over half the weight to lack it too, or over a third after a deadline. [Votes that were on their way](02-empty-disks.md#votes-on-their-way) were a further case, which is fixed before a deadline.

That wait was checked independently, by reading and on real processes. The act `total_amnesia` with seed 3714 had lost 602 saved withdrawals at a4afa75. With the wait it broke no promise, and neither did `mass_amnesia` ([the runs](../checks/promise-check.md#runs)).
