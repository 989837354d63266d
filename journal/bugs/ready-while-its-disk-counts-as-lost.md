# A device passed `/readyz` while its disk still counted as lost

## How it showed

Seed 1008756 of the simulation failed at cc0e35d6. In an emergency, one of four devices was wiped and became ready. Two more were then wiped, and the power was cut. Three disks counted as new, so all four devices waited for their operators. Nothing was paid or answered wrongly.

## Cause

This is the case that [an earlier fix](wiped-device-ready-in-an-emergency.md#checked-independently) had left. A wiped device that hears too few others cannot take on their pledges. It must still answer and sign, as the emergency needs, so its state is `ready`. But `/readyz` passed too, and that tells an operator to go on.

## Fix

`/readyz` fails, and says why, until the disk counts as kept. The device still answers clients and signs payouts. The simulation's operators wait for the same thing before they wipe another device.

## Cost

In an emergency, such a device fails `/readyz` until enough devices are back, a later payout is buried or its operator vouches. The burial takes about 70 minutes.

## Tests

`that_one_answers_but_says_that_its_disk_is_new_until_a_later_payout_is_buried`, in `testing/sim/tests/network/lost_disks.rs`, shows the state that `/readyz` now reports, and that it ends. The seed passes.

`in_an_emergency_a_wiped_device_answers_but_fails_readyz_until_it_has_the_others_pledges`, in `crates/larkspur/tests/product/roles.rs`, asks the route itself on real processes. It gets a 200 if the route's change is undone.

## Checked independently

An independent tester found no case on real processes in which `/readyz` stayed down for good, or passed while the disk counted as lost. Each run paid all its withdrawals once and in order.

- With four devices, it passed at a first start, also after the deadline with one founder missing, and for that founder when it came.
- In an emergency it failed for a wiped device, also after a restart and a second wipe. It passed after a burial, for which nobody had to withdraw, and at once when the operator vouched.
  Three devices were wiped in turn by it and the power was then cut, and all came back unaided.
- With eight of 15 devices alive, it passed after a burial, or as soon as a ninth came back. Until then no node answered, since a roll call needs all eight and the new disk may have missed a settlement. So such a device answers only if enough others are up.
- Two runs of 100 s mixed one-way cuts, pauses, reorgs, old and empty disks and emergencies, and one of them replaced three devices. In the end every node passed, the retired and the new devices included.

By reading, the route answers only once the record that makes the disk count as kept has been synced. A device that has the others' pledges still passes while it votes nil for its blank pledge, as [the list of what is left](../checks/left-to-check.md#suspected-from-reading) says.
