# A record file that was cut short passed for a whole one

## How it showed

An independent test of the operators' tools truncated the file `record` to half its length. A paused member came back unpaused, and `confirm-disk` accepted a rebooted device's cut record.

## Cause

A short file was padded with zeros, as a new one is. The write before the last then counted, or none did.

## Fix

A short file that holds a value is damaged. The node logs that, and replaces the value by its pause alone before it pads the file. `confirm-disk` then finds no record. A member's pause [is now in its anchor too](restored-backup-ends-a-pause.md).

We did not make a damaged record pause the signer. If the anchor is gone as well, both copies are lost, and one bad sector would otherwise take a signer out for three days.

## Cost

None. Damage to both copies of the newest value, in a file of full length, still looks like a write that was cut short.

## Tests

`a_file_that_has_lost_its_end_does_not_bring_back_the_value_before`, in `crates/node/src/record/slots.rs`.

With the fix taken out, the tests of the fault failed. The run that first showed it now passes on real processes.
