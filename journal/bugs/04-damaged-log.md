# Bug 4: damage to the store's log silently dropped synced rows

## How it showed

With one bit flipped in the last synced record of `store/log`, or with that file emptied or deleted, the store opened without complaint and without the rows. A device could so forget a vote,
and not know that it had.

## Cause

Only a later record said that an earlier one had been synced. Damage to the end of the log therefore looked like a write that a power cut had torn.

## Fix

The log now begins with a header on a page of its own, which says how far the log is synced and which commit of the tree it follows. The store is corrupt if the header is missing or damaged,
if the records end before that point, or if the tree is older than that commit. A corrupt store is set aside, and the node starts with an empty one.

An empty record after each sync would have been simpler, but it shares a page with the record that it vouches for, and disks lose whole pages.

The header is written after each sync, and reaches the disk with the next one or in the system's own time. If the power fails within those seconds *and* the last record is damaged, the store comes back one sync old.
That is an old disk, which the network has to survive anyway.

## Cost

The store's format is version 2. Each sync writes one more page, and waits for the disk no more often than before.

## Tests

The six tests in `crates/node/src/disk/tests.rs` whose names end in `is_noticed` failed before the fix. The test of a power cut during a checkpoint now keeps the log beside the torn tree, as a real power cut does.

## Checked independently

The code was read against a power cut at each step of a first start, a sync and a checkpoint, and against a missing tree. No way was found to call a sound store corrupt, or to lose a synced row silently, apart from a
whole log that is older, which is an old disk. The changed test of a power cut is as strict as before: it tears the same pages and expects the same rows, and it had relied on a missing log being accepted.
