# A device passed `/readyz` while its disk still counted as lost

## How it showed

Seed 1008756 of the simulation failed at cc0e35d6. In an emergency, one of four devices was wiped and became ready. Two more were then wiped, and the power was cut. Three disks counted as new, so all four devices waited for their operators. Nothing was paid or answered wrongly.

## Cause

This is the case that [an earlier fix](bug-wiped-device-ready-in-an-emergency.md#checked-independently) had left. A wiped device that hears too few others cannot take on their pledges. It must still answer and sign, as the emergency needs, so its state is `ready`. But `/readyz` passed too, and that tells an operator to go on.

## Fix

`/readyz` fails, and says why, until the disk counts as kept. The device still answers clients and signs payouts. The simulation's operators wait for the same thing before they wipe another device.

## Cost

In an emergency, such a device fails `/readyz` until enough devices are back, a later payout is buried or its operator vouches. The burial takes about 70 minutes.

## Tests

`that_one_answers_but_says_that_its_disk_is_new_until_a_later_payout_is_buried`, in `testing/sim/tests/network/lost_disks.rs`, shows the state that `/readyz` now reports, and that it ends. The seed passes.
