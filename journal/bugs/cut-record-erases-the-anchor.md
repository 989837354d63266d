# A cut record made a device erase its good anchor

## How it showed

An independent test of the signers truncated the record of a device that had once been paused, and left its anchor intact. The device started cold, with its votes, lock and pledges gone from both copies. One that had never been paused started warm.

## Cause

[The fix for cut records](cut-record.md) keeps a damaged file's pauses, including those that have ended. A record with no identity looked like one that a cold device had written on another machine, which an anchor must not overrule.

## Fix

A disk that holds nothing but pauses counts as empty. It binds the device to nothing, so the anchor may vouch just as it does for a disk that is really empty. It costs nothing.

## Tests

`the_anchor_overrules_a_disk_of_which_only_an_old_pause_is_left`, in `crates/signer/tests/signer/record.rs`.

## Checked independently

The case that first showed it now holds. Another tester tried 14 mixes of bad sectors, cuts, pauses and reboots, and found no fault.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
