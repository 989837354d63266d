# A store for five years

## The problem

The release kept every row in one redb tree, behind a log of 1 MiB. With 100 days of history that was 3.6 GB, for 1.8 GB of rows. A start read the
whole tree [to catch a copy of a running store](bug-live-copy-passes-for-sound.md), and took 9.5 s. An empty node had written 16 GB by three fifths of the way, because requests and deposits
have random keys, and a copy-on-write tree rewrites a page for each. And checkpoints ran on the thread that votes: on a congested disk, no seal came for over 90 s.

## Three engines on one history

[The benchmark](prototypes/store-engines.patch) replays the ten largest tables of a ten-day history that the release wrote, 2 MiB at a time as in a catch-up, and looks each request up before it writes it.
These are single runs of a release build, in memory, on three cores of a very busy machine. Times are CPU times, apart from the reopening.

| | Size, MB | Written, MB | CPU, s | Reopening, ms | A hit, µs | A miss, µs | 100 rows, µs |
|---|---:|---:|---:|---:|---:|---:|---:|
| redb and its log | 358 | 4,027 | 8.9 | 474 | 3.4 | 3.2 | 46 |
| `lsm-tree` 3.1, the engine of fjall, levelled, with LZ4 | 126 | 900 | 7.3 | 0.4 | 4.8 | 1.2 | 43 |
| Our segments | 123 | 319 | 5.0 | 6.4 | 7.7 | 5.5 | 59 |

The library had its default cache of 16 MiB, against our 3, and we did not tune its compaction. It reads faster than our code, and on these figures alone we would have taken it.
We did not, because of four things in its source. We read those, and did not provoke them:

- A flush or a compaction holds the lock that every read takes, through five syncs. With syncs of 100 ms, the thread that votes would stand for half a second, which is the fault that we set out to remove.
- It does not verify its manifest's checksum, and it takes a missing `current` file for a new tree.
- A block carries its own checksum, so a sound block in the wrong place passes. We already had a test against that.
- Its syncs cannot be routed through the function by which the lab slows a disk.

The last three could be worked around from outside, but the first needs a fork.

We had planned segments for sealed history only, beside redb, and did not build that. The random indexes cause most of the writes and would have stayed in the tree, along with the check at each start.
Two engines would also need a commit that spans both.

## What we built

All rows live in sorted files that never change, with LZ4 on each page of 4 KiB. A manifest lists them.

- **A page's checksum is in its parent,** and the root's is in the manifest. Every read is thus checked from the top, and a start reads one page of each segment. A merge reads through the same checks, so it cannot give damage a fresh checksum.
- **The log is a ring of 4 MiB,** so appends go on during a checkpoint. Two alternating files were our first idea, but a sync would then sometimes wait for both, and the second would count only if the first were whole.
- **A backlog skips the log** and leaves a gap of one byte in it. No later record counts, and no sync returns, until a checkpoint has passed the gap.
- **A segment is merged once the newer ones are six times its size.** We tried no other ratio. A merge is put off if it would take over half of the free disk.
- **Answers wait for the disk on their own thread.** Before, any client could make the thread that votes sync after each block.

Removals are the usual trap of such a store. Every block puts and removes two rows, and a start scans one of those tables, so it would have grown with history after all. A removal is therefore written only if an older segment has the row.
A long queue that has been emptied would still slow each scan of it for months. So scans count the removed rows that they pass, and a segment is merged once they have lost as much time as the merge takes.

With syncs of 100 ms, we wrote 60 blocks of 1,000 new accounts and synced after each. The runs alternated:

| The wait, in ms | p50 | p90 | Longest |
|---|---|---|---|
| redb and its log | 100, 100 | 286, 297 | 428, 428 |
| Segments | 100, 101 | 103, 103 | 105, 112 |

A released store is copied into one segment in a directory beside it, and two renames swap them. The rows' own migration follows, in one sync as before. We did not use `RENAME_EXCHANGE`, which some file systems lack.

## Accounts

The sealed accounts were rows already, but [each state also held them all](storage.md#what-it-costs). Now a state holds only how it differs from those rows.
Our first rule was to drop a difference once the sealed row equals it. That is wrong when a later sealed block changes the row and an unsealed one changes it back. So a seal tells all three states of each change, and each keeps its answer.
The mempool reads its senders and payees at every block, so 32,768 accounts are cached. The accounts of genesis stay in memory. We have not run a node with a million accounts.

## Catching up

Signatures were half of an empty node's samples. Other threads now check a batch four blocks at a time, while the replica executes those that are ready. It waits for them in order, so the verdicts are those of one thread, and the simulation needs none.
We did not skip the signatures of old requests. That would need a new rule of trust, and with four cores the thread that executes is the limit anyway.

## Real nodes

A node without keys served a history that the release wrote, and an empty one caught up from it. Both shared four cores of a busy machine with Basalt, with their files in memory. The builds alternated.
No device ran, so a restart is timed to its first answer and not until it is ready.

| | 10 days, 4e7d5a0f | 10 days, b301f932 | 100 days, 4e7d5a0f | 100 days, b301f932 |
|---|---|---|---|---|
| The store, MB | 284 | 115, 113 | 3,576 | 1,259 |
| Conversion, s | | 2.9 | | 31 |
| A restart, s | 0.66 to 0.84 | 0.14 to 0.23 | 4.9 to 5.9 | 0.26, 0.37 |
| Until the empty node has the chain, s | 24.6, 23.9 | 15.1, 11.8 | not run | 111 |
| Until its books have every payment, s | 25.7, 26.0 | 20.7, 19.0 | not run | stopped at 200, with 82% |
| Written by then, MB | 3,569, 3,601 | 377, 394 | not run | 4,488 |
| Its peak memory, MiB | 55 | 55 | not run | 67 |

The sizes at ten days are the empty node's, and those at 100 the server's. We had aimed at 1.1 GB, at writing four times the store, and at a catch-up ten times as fast, and missed all three.

We had expected the signatures to be the whole limit. But the books used to keep up while the chain was slow, and now they finish long after it, on the same thread. In that phase reading pages led the profile,
most likely because a lookup by a random key visits each segment. A Bloom filter for each segment and a larger cache are the next things to try, and then a thread for the books.

At this load, five years would take about 75 minutes by a straight line through these two sizes, and at 100,000 withdrawals a day several hours. **A new signer would not be ready within an hour.**
We have not completed a run of the hard hour on a slow disk, nor measured the accounts' change or the pipeline alone.

## What is left

- A vote still waits for two syncs in a row: the store's, if it has new writes, and then the record's. The order matters, since a power cut could otherwise leave every device locked on a block that nobody has.
- A step that writes over 2 MiB, such as a snapshot of very large books, makes the next sync wait for a checkpoint.
- Nothing reads old segments in the background, so damage there comes to light only when a client, a peer or a merge reads it.
- A failed read still returns "absent" and latches the failure, which every caller must check before it answers.
- The next batch is asked for only when the last has been executed, so a distant peer adds a round trip for each 256 blocks. Execution and the books share one thread.
- A merge starts again from nothing after a restart, and merges have the same priority as votes.
- Seals are about a third of the store, and a new node needs few of them.
