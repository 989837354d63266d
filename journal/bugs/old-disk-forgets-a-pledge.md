# A device with an old disk helped to seal a rival of an emergency payout

## How it showed

An independent tester found it on real processes. In an emergency the survivors signed a payout for an unsealed block, while a producer that was cut off mined a longer branch. One signer of four, or four of 15, then came back with a disk from before
that payout, and the dead devices came back too. Together they sealed the longer branch, and a withdrawal in it was called saved. Basalt then mined the payout, which paid another withdrawal in its place, and every node halted for good.
All nodes could reach each other, and the payout lay in the mempool all along.

## Cause

Only a *new* disk took on the others' pledges. A device that found a record on its disk believed that it held all of its own, although it cannot tell an old disk from a restart.

## Fix

After a deadline, every device that starts now doubts its disk. It is bound as by a [blank pledge](wiped-device-forgets-a-signature.md), so it votes nil until Basalt has buried a payout that was signed later. That rule reads only the two chains.

The doubt ends sooner if all other devices have told it their pledges, and if each of those, and each payout that it has seen in the mempool, relies on a deep block of its own best chain. It then takes them on as its own.
That is the usual end of an emergency, when the lost devices return and there is no fork. It takes on no other block, because a pledge makes a block count as deep, and a liar could name one on a private fork.

Hearing only eleven would have cost less. But those could be the four with old disks and the seven that never signed.

## Cost

After a deadline, and while any device is out of reach, seals that need a restarted device's vote wait for about 70 minutes, unless its operator vouches for it. A hostile device can cause the same wait by keeping silent.
Payments go on meanwhile by the emergency leaf. No format has changed.

## What remains

The doubt can end wrongly if all 15 devices answer, none that is honest still holds the pledge, and the payout has never been in this device's mempool. For a complete payout, all eight of its signers must then have old or empty disks, or lie.
That is [bug 3's first case](03-old-disks.md#what-remains) at the emergency's threshold.

## Tests

`an_old_disk_seals_no_rival_of_an_emergency_payout_that_another_signer_remembers` and the two tests after it, in `testing/sim/tests/network/lost_disks.rs`, failed before the fix. The one for the mempool also broke a first version,
which forgot a payout once the survivors had replaced it there.

## Checked independently

The case that showed the bug was run again on real processes, with 4 and with 15 devices. The rival was not sealed, the payout's withdrawal was paid once, and no node halted.
Networks of 4, 7 and 15 devices then ran for about three minutes each past a deadline, with restarts, old and empty disks, cuts and Basalt reorgs of up to eight blocks. No saved withdrawal was denied, each was paid once, and seals went on afterwards.

The check broke the fix as it first stood, by another road. A device asked only once, as it rejoined, whether a deadline had passed, and it went by its own Basalt server. If that server had stalled just under the deadline, as had those of the devices
that it heard, it never doubted its disk. It then helped to seal a rival, even after every server had caught up and all devices could reach each other. A saved withdrawal was never paid, and every node halted.
That happened with 4 and with 15 devices. With 4 it was also tried with the device's own disk, and with no stalled server, and did not happen.

## The repair for a server that lags

A device now doubts its pledges at the first deadline that it sees after its start, however much later that is, unless the baton has since been buried at a newer address. That holds for a new disk too.
It also votes nil while another device says that the deadline has passed and its own Basalt server has gained no block since it rejoined. It asks each device that connects later, to learn that.

So at a deadline, a device that has not heard all the others since its start votes nil for about 70 minutes. A liar can hold up a device that has just started for one Basalt block.

`an_old_disk_that_rejoined_behind_a_stalled_server_doubts_its_pledges_once_it_sees_the_deadline` and the test after it failed before the repair.

**One case stays open, and no rule can close it.** The servers of all eleven devices that seal stay short of the deadline, and every device that has seen it is out of their reach. They then see just what they would if four devices had died and four others
had restarted before the deadline, in which case they must go on. Waiting for a new Basalt block would not tell the two apart, since a server that lags by some blocks gains them too. The expected failure is `nor_if_every_device_that_has_seen_the_deadline_is_out_of_reach`.

## Two more roads, and their repairs

A second independent tester broke that repair twice on real processes, with the same harm.

- **A payout from before the start ended the doubt.** A device that was behind on both chains made its doubt up to a stale tip, and then read an earlier payout above that tip. A payout now ends a doubt or a blank pledge only if its block's slot is also later than the start
  of the process. That trusted the device's clock, until [stamps](clock-behind-ends-a-doubt.md#fix) took its place. The test is `a_payout_from_before_its_start_ends_no_doubt`.
- **A lagging server gained one block,** and the device stopped heeding another that had seen the deadline. One that starts within 144 blocks of a deadline now heeds that word until its own server gets there. The test is `nor_if_its_own_server_then_gains_a_block`.

Both tests failed before. A liar can now keep a device that started in the last day before a deadline from voting until the deadline. We do not heed it for longer, since it could then stop seals for weeks once five devices had restarted.
So a server that gains blocks while it is over 144 short of a deadline that has passed belongs to the open case, even if the other signers can be reached.

That tester then ran both cases again on real processes, with old and with empty disks at 4 devices, and the first also with old disks at 15. With these repairs no rival was sealed and no node halted.
A clock that is behind was not tried, nor was a server that stalls just after the deadline.

## A third road, through a handover

Another independent tester ran both cases on real processes, with old and with empty disks at 4 devices. No rival was sealed and no node halted.

**A handover from before the start still ended the doubt.** The server stalled after one set's deadline, when the next set was seated and its handover was not yet buried. It stayed so until that set's deadline had passed too.
A signer with an old disk rejoined behind it, and doubted its pledges for the first set only. When the server caught up, the handover ended that doubt, and the second deadline raised none.
A rival was sealed while every node reached every other, and in four runs of four all nodes halted once a miner took the earlier payout. Nothing was sealed if the device had its own disk, or if its server had caught up before it started.

A device now doubts its pledges at the deadline of each set up to the one that was in office at its start. `a_device_doubts_its_pledges_again_at_the_deadline_of_a_set_that_was_seated_before_its_start` failed before that repair.

Another tester ran that case twice more on real processes, with an old disk and four devices. No rival was sealed, Basalt paid only the earlier withdrawal, and no node halted. It was not run with an empty disk.

A fourth road, through a seating that the device had not seen, led to [one rule for all of them](old-handover-ends-a-doubt.md).

## A device that sees the deadline after it has answered

A device asked each of the others only once how far it had read Basalt. An independent tester let one of them answer from behind a stalled server, and then see the deadline. The device with the old disk never learned of it, and helped to seal a rival.
That showed in the simulation and on real processes, with four devices, and the devices halted. No rival was sealed if the two had connected anew in between.

A restarted device now asks again every 100 ms, for as long as it would heed the answer. That ends at the latest when its stamp is final. `nor_if_a_device_sees_the_deadline_only_after_it_has_answered` failed before.
Run again on real processes, the case sealed no rival, the payout's block became final, and no node halted.

It can still vote while an answer is on its way, also from a device that has just connected. That is the open case, since it sees just what it would if that link had come up a moment later.
Waiting for every connected device would not close it, and would let a silent one hold up each restart.
So the two tests in which the other signer can be reached now wait for that link. That change was checked independently: a rival is sealed in both if the device heeds no other, and in the second if it stops heeding at its next Basalt block.

### Founders, checked independently

That repair left out a device that takes its start for the network's first. Another independent tester showed the same harm there in the simulation, with four devices. Both signers of a payout came back from snapshots from before the first start, behind stalled servers,
and one of those servers went on after all had answered. A rival was sealed. `founders_seal_no_rival_if_a_device_sees_the_deadline_only_after_it_has_answered` failed before this repair. It was not run on real processes.

A founder now asks again like any other device. At first it did so only from 5 s after it had rejoined, since asking at once changed every run of the simulation. That wait went when founders began to [make stamps](clock-behind-ends-a-doubt.md#stamps-at-the-first-start).
`nor_do_they_while_the_first_seal_is_being_decided` now waits until the devices have read another Basalt block, since their questions made the leader abandon the round that it stages.

The cost is a question to each device every 100 ms, until the founder's stamp is final or, far from the deadline, it has read another Basalt block. A liar can hold it up as it can a restarted device.
