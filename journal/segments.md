# A store for five years

## The problem

The release kept every row in one redb tree, behind a log of 1 MiB. With 100 days of history that was 3.6 GB, for 1.8 GB of rows. A start read the
whole tree [to catch a copy of a running store](bugs/live-copy-passes-for-sound.md), and took 9.5 s. An empty node had written 16 GB by three fifths of the way, because requests and deposits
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
The mempool reads its senders and payees at every block, so 32,768 accounts are cached. The accounts of genesis stay in memory.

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

## The second round

### Catching up

We had blamed the books, and they were only half of it. In a profile of ten days, the replica's thread spent 44% of its time in reads of the store and 13% in writes. Connecting Basalt's blocks to the books took under 1%.
The reads were accounts, and five lookups by a random key for each deposit, of which three all but never find anything. The thread also stood idle for a third of the run, waiting for round trips.

| Change | Share of the thread before | After |
|---|---|---|
| Other threads read a batch's accounts, from a snapshot. | 14% | 3% |
| An arrival looks for an earlier credit only if its height was read before. | 14% | 5% |
| A credit looks for an earlier one only after a rewind, and its shares are found through fingerprints. | 18% | 8% |

Those shares are of a thread that fell from 11.2 to 7.3 s of CPU, on a very busy machine, and we did not time the changes one by one. They include the store's own: fingerprints of two bytes in place of one,
short bounds in inner pages, and a cache for those pages that leaves cannot empty. Basalt's blocks are now fetched ahead, and a batch is held until the next arrives, so that one is checked while the other is executed.

The first shortcut for deposits is not exact: a deep reorg can mine a credited deposit again at a new height. So the list of pending deposits now checks each row as it is read.
We weighed a Bloom filter in memory for each segment instead. It would have served a hundred days, but takes hundreds of MB at five busy years, where the shortcuts cost nothing.

[docs/performance.md](checks/earlier-figures.md#a-year-of-history) has the results. The builds alternated three times at ten days. At 100 days the release did not finish in the few minutes that we had left for it, so the factor of 3 is known only for ten.

| Days | 10 | 30 | 100 | 300, on three cores of a very busy machine |
|---|---|---|---|---|
| Until the books have every payment, s for each day | 0.73 | 0.77 | 0.83 | 2.05 |
| CPU of the replica's thread, s for each day | 0.53 | 0.62 | 0.67 | 1.23 |
| CPU of the threads that check, s for each day | 1.16 | 1.21 | 1.15 | 1.23 |
| Bytes written for each in the store | 3.4 | 3.8 | 4.3 | 5.9 |
| A restart, s | 0.2 | 0.2 | 0.2 | 0.3 |

The last column's checks cost what the others' did, so its replica's growth may be real. We did not profile it. Five years at this load would take 25 minutes at the rate of 100 days, and an hour at that of the last column.
So a new signer may be ready within the hour at this load, and **is not at 100,000 withdrawals a day**. Strangers' transactions on Basalt come on top.

We again did not skip old requests' signatures. The replica's thread is busy for four fifths of the run, so skipping could gain a fifth at most, for a new rule of trust. What remains on that thread is spread thin:
inserting rows into the ordered map, the allocator, and decoding each block twice more. Ten times would take a second thread for the deposits' rows, and sorting rows only at the checkpoint.
The pipeline costs about 10 MiB while a node catches up.

### Votes and the disk

A vote waited for the store and then for the record, because a power cut must not leave every device locked on a block that nobody has. But the record holds the newest seal itself, and every block that it names is 12 deep.
So a device now syncs its store in the background every six blocks, and a vote waits for the store only if one of those blocks is not under the tip of a sync that has ended. An office, a settlement and a pledge still wait for both.
Syncing the two files at once would have saved as much, but gives up the order.

These are single runs at 20× speed on a quiet machine, with 100 ms added to each sync. All were cut off before their last withdrawals were paid, and none had broken a promise.

| | Mean signing wait, ms | Nodes that lost their readiness |
|---|---|---|
| The hard hour with 8 producers, on a fast disk | 43 | not counted |
| The same on the slow disk, before | 828 | not counted |
| The same, after | 541 | 0 of 23 |
| 100,000 transfers to new accounts, of which 83,000 were saved by the end | 655 | 0 of 19 |

A seal needs three syncs of a record in a row: the proposer's, the prevotes and the precommits. We take the other two to be words in roll calls, which raise a device's marks, but did not trace them.
The simulation keeps the record and the store on one disk, so only unit tests cover the order of the two.

### A failed read

A failed read still returns "absent" and latches the failure. Returning an error instead would have touched every rule of the chain, for a failure after which the node stops anyway. We tested the latch.
One test fails each read of a vote in turn, and finds that no action leaves and that the record is as it was. Another fails 120 reads across a busy simulated network, with no panic and no broken promise.

A thread now reads every segment daily, at 4 MiB a second. It reads through the operating system's cache, so it can miss damage under a page that stays cached.

### A million accounts

Five devices and two producers took a million transfers to new accounts at 100× speed. Every promise held, and the nodes peaked at 69 to 77 MiB, so nothing needed fixing.

## What is left

[A third round](replaying-history.md) changed the pages and the writes in memory, and did skip old signatures.

- The thread that votes still waits for the record, also for a word in a roll call.
- A step that writes over 2 MiB, such as a snapshot of very large books, makes the next sync wait for a checkpoint.
- A distant peer still adds a round trip for each 256 blocks. Execution and the books share one thread.
- A merge starts again from nothing after a restart, and merges have the same priority as votes. Each sevenfold growth of the store writes every row once more.
- Seals are the difference between 1.04 and 1.26 GB. A new node needs few of them, but the API shows them all, so we kept them.
- The accounts of genesis stay in memory.
