# Damage to the store's version file kept a node down for good

## How it showed

An independent tester found it on real processes. With `store/version` emptied, deleted or off by one bit, the node exited at every start and told its operator to run another build. The runbook said not to wipe it.

## Cause

The file had no checksum and no copy, so damage looked like another version.

## Fix

A second file, `store/version.copy`, repeats the version. If only one of the two names this build's version, the store is corrupt, and is set aside. If neither does, the node still stops and changes nothing.

## Cost

Version 3 of the store has one more file. If both were damaged, the operator had to wipe the node, until [the fix below](#both-files).
A store that a development build of version 3 wrote has no copy, and is set aside. Version 3 was never released without the copy, so we did not raise the version again. To keep such a store, copy the file by hand.

## Tests

`a_store_whose_version_file_is_damaged_is_corrupt`, in `crates/node/src/disk/tests.rs`, failed before the fix. `a_store_of_an_unknown_version_or_of_none_is_refused_and_every_file_stays_as_it_was` now changes both files
to stand for another build's store, and asserts what it did before.

## Checked independently

On real processes, a follower and a device each came back and caught up when either file was missing, or held no number or another one. When neither file named version 3, they stopped and kept the store.
The changed test is as strict as before. It has the same three cases and assertions, and still compares every file.

**The check found new harm.** The build before this fix also wrote version 3, but no copy, so the fix as first made took each of its sound stores for corrupt. When eight nodes were upgraded together, all set their stores aside, and none knew the 64 saved withdrawals.
With the copy made by hand, all eight kept their stores.

## Both files

We had argued that a store without either number looks like another build's. But its manifest and its segments have checksums, and opening them writes nothing. If neither file holds a number and those pass in this build's format, the node now warns and opens the store.
The row with the store's version is still checked. The node does not write the two files again, since a crash between them would have the store set aside.

`a_sound_store_keeps_its_rows_although_both_version_files_are_damaged` shows it. It fails without the fix, and `a_store_of_an_unknown_version_or_of_none_is_refused_…` had required the refusal of just such a store.
That one now gives its stores without a version a foreign manifest too, and asserts what it did before.

A node still stops if the damage leaves another number and no right one, or if the store is one of 0.1.0 that was never converted. No format changed.
