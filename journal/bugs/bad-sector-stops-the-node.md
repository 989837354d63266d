# Bug: a bad sector stopped the node at every start

## How it showed

An independent test of the operator's tools made the reads of one segment fail with EIO. Three starts in a row ended in "mend the disk", and the store was never set aside.

## Cause

Only a missing or short file, or a wrong checksum, counted as damage. The manifest, the log, the version files and a store of 0.1.0 had the same mistake.

## Fix

One function sorts a failed read. EIO, EBADMSG and EUCLEAN mean that the store is corrupt. A failed write still stops the node, and so does a disk on which neither version file can be read, since the store may be another version's.

## Cost

A passing read error, as on a network disk, now costs a sync from scratch. The old store stays in `store.corrupt`.

## Tests

We saw `a_file_with_a_bad_sector_makes_the_store_corrupt` fail for all five files without the fix. It does not cover a store of 0.1.0. The tester's case now passes on real processes, as does its control.
