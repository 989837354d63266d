# A store that was copied while its node ran gave wrong answers

## How it showed

An independent tester found it on real processes. A follower was restored from a copy that had taken some seconds while the node ran. Of 180 such copies, seven started, said `ready`, and then denied a paid withdrawal or answered with another one.
Five more made the node exit or panic.

## Cause

[Our checksum](../disk.md#damage) covers a page's bytes and its number, but not the commit that wrote it. redb uses freed pages again, so in a slow copy a parent can point to a sound page that now holds something else.
redb has checksums that tie each page to its parent, but we had it skip them so that a restart would be quick.

## Fix

A node has redb check the whole tree at every start, and sets a store that fails aside like any other corrupt one.

We weighed checking only a file that is not the one which the node last opened. A restore in place, or a snapshot of a block device, keeps the file's identity, so that would have missed them.

## Cost

A start reads the tree twice, so it takes longer as history grows. With 2,000,000 entries, reopening took 1.03 s in one run of a test build on a busy machine, where [it had taken 87 ms](../disk.md). A year of history, which is 7.6 GiB, was not measured, and will miss the target of 2 s.

## Tests

`a_sound_page_from_a_later_commit_is_refused_or_harmless`, in `crates/node/src/disk/tests.rs`, puts each changed page in turn into an earlier copy. It read other entries before the fix.

## Checked independently

The first case was run again on real processes. Of 60 live copies, 41 were set aside, and the other 19 answered rightly about all 25,600 withdrawals. None made the node exit or panic.

The check writes to the file, so we also interrupted it. Three followers under load were started 1,364 times with kills at writes, at syncs and at random times, with failed reads, writes and syncs, and with modelled power cuts.
After each of those 389 series the node started without peers and had every seal that it had reported. No store was set aside. These stores were small, and no real power was cut.
