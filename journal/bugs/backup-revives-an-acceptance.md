# A backup brought back an acceptance that had been taken back

## How it showed

An independent test of the operator's tools found it on real processes. An operator accepted a loss, took that back with `--accept 0sat`, and then restored a backup from in between.
Its device signed again, and the loss was sealed although only three of the four operators that it needed had agreed. That breaks promises 16, 56 and 268. No release had this bug.

## Cause

We had begun to [store the acceptance](restart-forgets-an-acceptance.md), and a node cannot tell its disk from an older copy.

## Fix

We undid that, and removed its table.

We considered keeping the acceptance in the record and the anchor, like a pause. But believing an old pause is safe, and believing an old acceptance is not. So it could count only in the anchor, and a reboot would still forget it.
That would have needed a new format of the record for half a cure, and we did not build it.

## Cost

A restart forgets the acceptance again, as in 0.2.0.

## Tests

We saw the steps of `an_old_disk_brings_back_no_acceptance_that_was_taken_back` fail without the fix.
The independent test's case now passes on real processes.
