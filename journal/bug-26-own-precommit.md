# Bug 26: a device vouched for its chain while its own precommit was open

## How it showed

One of four devices precommitted a seal, and was cut off before it saw the seal decided. With the device that had missed the seal, it went on answering that the withdrawal was not saved.
A device that had called a withdrawal saved, and then lost its disk, took that back in the same way.

## Cause

A device asked that the others have no precommit open, and forgot to ask it of itself, although it counted itself among those who include a signer of the seal.

## Fix

In a [roll call](bug-27-just-cut-off.md) a device's own word is one like any other. It states the height of its open precommit, and counts only once the asker has that height sealed.

## Cost

None beyond that of the roll call.

## Tests

`one_of_four_devices_does_not_answer_while_its_own_precommit_is_open` and `a_device_that_has_lost_its_disk_does_not_take_back_its_own_saved`, in `sim/tests/network/lost_disks.rs`.

## Checked independently

We read how a word is made from a saved lock, an adopted lock and a later polka, and ran the tests above. We found no way round the fix.
