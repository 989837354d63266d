# A bad sector in the record stopped every start

## How it showed

An independent test of the signers saw it in the code. We repeated it with a `record` on which every read and write fails with EIO.

## Cause

The file was read in one piece, and any error ended the start before the anchor was looked at. [The fix for the store](bad-sector-stops-the-node.md) had missed this file.

## Fix

After such an error the signer reads each of the four slots by itself. If each half has a sound one, the newest value is whole. Otherwise only a pause counts, as in [a cut file](cut-record.md), and the anchor supplies the rest.
The value goes into a new file, which replaces the old one by a rename, because a write to part of a bad sector fails too.

## What we rejected

Starting cold when a half is lost and no anchor has the record. The error may pass, and we would have destroyed the only copy of the votes, the pledges and perhaps a pause. The signer still stops then, and says what deleting the file would cost.

## Cost

None.

## Tests

`an_unreadable_record_is_replaced_from_the_anchor_and_left_alone_without_one` and `unreadable_slots_leave_the_newest_value_or_none_but_never_the_one_before` are in `crates/node/src/record/`. The second tries every set of unreadable slots.
Both call functions that the fix added, so they cannot run on the earlier code. The first fails if the error ends the start again, and the second if a value is trusted without a sound slot in each half. On real processes, three of five devices with such a file did not start before the fix, and are now ready again.
