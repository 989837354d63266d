# After a deadline, a wiped device voted nil for good

## How it showed

An independent tester found it on real processes, with thresholds of 3 and 2 of 4. One device was dead past the deadline, and another was then wiped.
The wiped one passed `/readyz` but voted nil until its operator vouched, so no seal was made. Nothing was lost, and the emergency leaf still paid.

## Cause

A new disk began its record only once it had the pledges of enough devices to include a signer of every emergency payout. That took all three others.
Its [blank pledge](wiped-device-forgets-a-signature.md) had already been released, so there was nothing left to learn from them.

## Fix

A new disk now also begins its record when a blank pledge that it has made since its start is released. Others may then count on its pledges, since no payout that it has forgotten can be mined.

## Cost

None. A device that restarts before then makes a new blank pledge, as it did before.

## Tests

`even_if_the_fourth_device_was_dead_before_the_wipe`, in `testing/sim/tests/network/lost_disks.rs`, failed before.

## Checked independently

The first case was run once more on real processes, and seals resumed without an operator. The change was also read, and no fault was found. No new attack on it was staged.
