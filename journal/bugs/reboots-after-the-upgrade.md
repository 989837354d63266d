# After the upgrade from 0.2.0, plain reboots still stopped seals

## How it showed

An independent test of the signers repeated [the reboots past the baton's deadline](reboots-past-the-batons-deadline.md) on real processes, on a network that 0.2.0 had founded. It was upgraded long before that deadline.
Two of five devices rebooted and stayed cold, and nothing was sealed.

## Cause

An old record does not say whose deadline its device has stated. We took it to have stated that of the set in its marks, however low their Basalt height was.

## Fix

No word leaves a device before the marks cover it. So the record now keeps the Basalt mark that it had at the upgrade, and a witness testifies to every set whose deadline is at or below that mark.
Until it knows a set with a later deadline, it testifies to all sets. A record with a pledge also counts as before, since that pledge may be from 0.1.0, which kept no marks.

The old rule was also too low in one case. Release 0.2.0 counted a word towards the hearer's set, whichever set the word named. A device that lacked a seating could thus have helped an emergency of a later set than its marks name.

## What we rejected

- **Comparing the mark only with the deadline of the set in the marks.** That forgets a real emergency of an earlier set, whose pledges last until a handover is buried.
- **Working the set out once, at the first start.** A store that is old or empty lacks the sets at that moment.

## Cost

The record has one more field.

If the baton's address was past its deadline before the upgrade, the records look just as they would after an emergency in which only the rebooted devices had pledged. Those devices must then stay cold.
A record of 0.1.0 has no marks, and still counts for the set in office. Both end with the next buried handover, and the README lists them.

## Tests

`testing/model/src/upgrade.rs` has every order of a witness's Basalt blocks, words, seating, restart and upgrade. Under the old rule both of its promises failed: the witness could invent an emergency, and it could hide one.

In the simulation, `reboots_stop_no_seals_if_the_batons_address_passes_its_deadline_after_the_upgrade` failed under the old rule. `an_emergency_from_before_the_upgrade_keeps_new_machines_cold` guards the other side.
The run that first showed it now passes on real processes.

## A further attempt at what is left

We let a witness deny an emergency of any set whose successor's seating states a Basalt height below its deadline. Rebooted devices then became warm in `reboots_stop_no_seals_if_the_batons_address_passed_its_deadline_before_the_upgrade`, and stayed cold in its twin.
But the model's `an_upgraded_witness_hides_no_emergency` failed. That height is from when the seating was proposed, and a witness can state the deadline before the seal reaches it. Release 0.2.0 stored nothing that dates the arrival, so we took the rule out.

## The device's own disk

Both attempts asked the witnesses, and ignored the disk because it may be old. But an old disk is still whole up to the moment at which it was written. Once a set has made a seal, any five witnesses know that set, so no later run of the device can pledge under an earlier one.
A record that was warm at such a seal therefore holds every pledge of the earlier sets, for ever. It now notes the newest such set, and the witnesses need only deny emergencies from that set on.

`testing/model/src/old_pledges.rs` has every order of a pledge, two seals, a backup, a restore, a wipe and a buried payout. We ran two simpler rules in it, and each made a device warm without its pledge:

- **Noting the set while cold too,** as the marks do. A cold process raises the marks of an old disk.
- **Counting from the seating.** Few devices may have that seal, so a later run can become warm without it and pledge.

Sets with one deadline count as one, since a roll call on that height serves for both. A device that becomes warm in this way testifies that it may have stated the earlier deadlines.

The record grows by five bytes. The rule also spares the operators after a real emergency, once the new set has sealed a block. `reboots_stop_no_seals_if_the_batons_address_passed_its_deadline_before_the_upgrade` plays both, and failed with the rule turned off.
The two stories that demand that devices stay cold now take their disks too. Without a disk the argument of the last section holds, and `new_machines_stop_no_seals_if_the_batons_address_passed_its_deadline_before_the_upgrade` is expected to fail.
