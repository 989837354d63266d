# During a change of device, a cold device did not ask for its operator

## How it showed

An independent test of the operators' tools cut the power before a new device's handover was buried, and confirmed three disks of five, the new device's among them. The other two stayed cold, and for a minute their status named no command.

## Cause

A new device is no witness until its handover is buried. The status counted it among the warm devices all the same, and so expected to get on by itself.

## Fix

The status counts by the same rule as the recovery, and the runbook says that such a device does not count.

## Cost

None.

## Tests

`a_new_device_does_not_count_among_the_warm_ones_that_spare_its_operator`, in the signer. It failed with the fix taken out.

The script that found it still fails, because it demands that the others follow with no further word. They must not, since a new device cannot vouch for the old address's payouts. Their status now names `confirm-disk` within its 45 s.
