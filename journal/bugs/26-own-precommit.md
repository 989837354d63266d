# Bug 26: a device vouched for its chain while its own precommit was open

## How it showed

One of four devices precommitted a seal, and was cut off before it saw the seal decided. With the device that had missed the seal, it went on answering that the withdrawal was not saved.
A device that had called a withdrawal saved, and then lost its disk, took that back in the same way.

## Cause

A device asked that the others have no precommit open, and forgot to ask it of itself, although it counted itself among those who include a signer of the seal.

## Fix

In a [roll call](27-just-cut-off.md) a device's own word is one like any other. It states the height of its open precommit, and counts only once the asker has that height sealed.

## Cost

None beyond that of the roll call.

## Tests

`one_of_four_devices_does_not_answer_while_its_own_precommit_is_open` and `a_device_that_has_lost_its_disk_does_not_take_back_its_own_saved`, in `sim/tests/network/lost_disks.rs`.

## Checked independently

We read how a word is made from a saved lock, an adopted lock and a later polka, and ran the tests above. We found no way round the fix.

A second check made a device's own word ignore its precommit, and both tests **still passed**. They restart their devices, which then wait to rejoin and answer nothing. The first fails if that wait is removed too. The second
passed even then, with six devices where a roll call needs eight, so we have not seen it fail. `nor_does_it_when_a_split_leaves_it_with_the_device_that_missed_the_seal` restarts nobody, and fails with the first change alone.

These tests' setup has since come to drop the votes that are on their way to the device that it cuts off. A third check repeated both changes, and the same tests failed as before. With both, `four_devices_that_have_lost_their_disks_do_not_vouch_for_the_past`
fails too. `two_devices_that_have_lost_their_disks_do_not_vouch_for_the_past` does not, since it also has only six devices.
