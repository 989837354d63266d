# The store on a real disk

The state machines see a `Store`: ordered tables, reads that see every write, and a `sync`. A device syncs several times between
a block and its payout, so a sync is on the path of the signing wait. A restart must not take longer as history grows. And a
damaged file must never give a wrong answer.

Figures are from `cargo run --release -p disk --example sync`: 2,000 syncs of four small entries, on a shared virtual machine
whose disk syncs in about 0.15 ms when it is quiet. Other work was running throughout.

## A sync, and reopening after a crash

| | Entries | Sync p50 | Written a sync | Reopening |
|---|---|---|---|---|
| redb's default commit | 0 | 0.23 ms | 42 KiB | 4 ms |
| | 100,000 | 0.27 ms | 58 KiB | 25 ms |
| | 2,000,000 | 0.52 ms | 65 KiB | 437 ms |
| redb with quick repair (78b8e5c) | 0 | 0.46 ms | 58 KiB | 1 ms |
| | 100,000 | 0.52 ms | 77 KiB | 1 ms |
| | 2,000,000 | 0.68 ms | 141 KiB | 2 ms |

The default repairs by reading the whole file, so quick repair it was, although it waits for the disk twice. We thought of a log in
front of redb and decided against it: a bare append and sync took 0.16 ms, and a third of a millisecond did not seem worth the code.

That was wrong, because it assumed a quiet disk. With several clusters on the machine a sync took 33 ms, 162 replica threads were
waiting for the disk at one instant, and in one hard hour on an overloaded machine nodes took a stall for a pause and fell back to
catching up about 500 times. Every node synced once a second whether or not anything depended on it. Two changes followed:

- A sync appends one record to a log of at most 1 MiB. redb is committed only when the log is getting full, and at a moment when
  nobody is waiting if there is one.
- The routine write of once a second goes to the operating system and does not wait. A producer that nobody asks anything waits for
  the disk only at a checkpoint.

The two, run at the same time on the same disk, at a load average near 200:

| | Entries | Sync p50 | p99 | Longest | CPU | Written | Reopening |
|---|---|---|---|---|---|---|---|
| redb alone (d5639da) | 0 | 0.66 ms | 8.1 ms | 38 ms | 342 µs | 58 KiB | 2 ms |
| | 100,000 | 0.75 ms | 11.3 ms | 64 ms | 439 µs | 78 KiB | 1 ms |
| | 2,000,000 | 1.24 ms | 20.0 ms | 128 ms | 595 µs | 142 KiB | 21 ms |
| log, then redb | 0 | 0.15 ms | 2.4 ms | 15 ms | 50 µs | 3 KiB | 12 ms |
| | 100,000 | 0.14 ms | 1.7 ms | 34 ms | 56 µs | 6 KiB | 22 ms |
| | 2,000,000 | 0.12 ms | 5.3 ms | 155 ms | 75 µs | 15 KiB | 87 ms |

The price is the checkpoint, which still runs on the replica's thread, and a reopening that replays up to 1 MiB into the tree. The
hard hour has not been repeated on a disk as busy, so how many of those stalls are gone is not measured.

## Damage

redb verifies its checksums only in a repair. The first attempt (78b8e5c) put a checksum on each entry, and on a miss checked the
entries on both sides, since a damaged key ends a binary search beside itself. It passed 100 random bit flips, but in a debug build,
where redb reads the whole file on opening. In a release build, on the way to 5,000 flips, redb panicked 295 times (which we catch)
and then one read returned "absent" for a saved entry. Entries cannot vouch for the structure above them.

So the checksums moved under redb, into its storage backend, one for each page. Of 5,000 flips 4,853 are refused, and the
rest change no answer. It cost about 0.05 to 0.1 ms a commit and made the code above it shorter.

A corrupt store, found at the start or later, is moved to `store.corrupt` and the node starts over as one with an empty disk. A
full disk stops the node and leaves the store alone. (A row that did not decode also counted as corruption, until [versions](versions.md).)

What cannot be told: damage to the last synced record of the log, or a log that was deleted, looks like a power cut. The node then
has a slightly old disk, which promise 6 has to cover anyway. We later gave the log a header that tells them apart: see [bug 4](bugs/04-damaged-log.md).
We also gave up the quick reopening, because sound pages [can be of different commits](bugs/live-copy-passes-for-sound.md).

[Segments](segments.md) have since replaced redb.
