# Replaying five years

## The problem

After [the segments](segments.md), an empty node caught up three times as fast as the release, against a target of ten, and a day cost more as the history grew.

A day of the usual history has 2,880 blocks, 15,120 withdrawals and 5,500 deposits, and takes about 165,000 writes. These are its limits:

| Work for each day | CPU, s | Where it can run |
|---|---|---|
| The requests' signatures, at 52 µs | 0.79 | On any core, or not at all |
| The blocks' signatures, which no hash covers | 0.15 | On any core |
| Compressing 10 MB three times, at 500 MB/s | 0.06 | On any core |
| Executing in order, at two cache misses of 100 ns for each write and 1 µs for each request and credit | 0.05 | On one thread |

The release takes about 3 s a day, so the target is 0.3 s on four cores. Signatures alone would use four fifths of that. Without the requests', the limit is 0.07 s.

## What the profile showed

We had written that the replica's work was spread thin. It was spread over many callers, but half of it was the store. Comparing keys alone took 18%, through two pointers and a call into the C library for each comparison.
The growth with age had one large cause: each credit searched every segment for its deposits, long after the books had noted them, or long before.

These are seconds of CPU for 20 days, from profiles on a very busy machine. We made the changes together, so each line is told apart by its call stacks and not by a run of its own.

| Change | Thread | Before | After |
|---|---|---|---|
| Requests' signatures are skipped below an old payout. | checks | 15.1 | 1.4 |
| The cache of accounts is a hash table, and holds 57,000 in about the memory of 32,768. | checks | 5.4 | 0.6 |
| A write is appended to its table's page, and sorted only if someone reads it. | replica | over 3.3 | about 0.6 |
| Dropping a snapshot frees pages and not rows. | replica | 0.7 | 0.1 |
| The two chains are read in step, and a credit finds its deposits in memory. | replica | 1.6 | 0.1 |
| For the same reason the feed finds its blocks in memory, and scripts are decoded in one piece. | replica | 1.0 | 0.3 |
| Accounts compare as four words, and a seal tells one state fewer. | replica, sealing | 0.7 | 0.3 |
| Other threads hash each request for its indexes. | replica | 0.4 | none |
| Each table has its own tree, and a merge allocates nothing for a row. | store | 7.5 | 4.4 |
| **The whole replica** | | **15.5** | **5.5** |

The second line flatters us, since this history's 50,000 accounts now fit. The busy history below has 100,000 that take turns, so that no cache of ours helps.

## Which signatures may be skipped

We have since [undone this](bugs/old-signatures-unchecked.md).

The plan was to skip them below the block on which the buried baton relies. That fails twice as it stands.

- **A node cannot tell that an old block leads to the newest baton's** until it has all the headers between. Fetching those first would need a new message. But every baton was the buried one once, and there is one for every 20 blocks.
  So the books note each, and a noted block vouches for those before it in the same download. The rest of that download is checked: 4% of the requests at the usual load, and about 15% at the target's, where downloads are shorter.
- **It would silence the nodes that had noticed a forgery.** If both layers sealed one and paid from it, each honest node would refuse it for an hour and then take it. So a payout counts only if it had been buried for a day *when the node read it*.
  A node that follows Basalt never notes one.

An emergency payout never counts, because of its smaller quorum. A node takes payouts on its Basalt server's word, but a server that lies could already invent deposits. The audit does not use this path.

## Reading the chains in step

The books got one Basalt block for each step of the replica, while a download brought 256 of Larkspur's. So they fell far behind, and would have known no payout in time. Now a download waits until the books lead by three downloads, and the books wait once they lead by six.
Either waits half a second at most, and only among blocks that are over a day old. A pause of several seconds would let the node's proof that it is behind lapse.

## The size

We compressed a tenth of the leaves of one 97 MB segment in several ways. The figures are shares of its leaves as they were.

| Leaves | All | `chain/terms` | `chain/blocks` |
|---|---|---|---|
| Without the table's name in each key, and with the lengths apart | 97% | 95% | 99% |
| The same with zstd at level 1 | 90% | 82% | 94% |
| By columns, with LZ4 | 96% | 75% | 119% |
| The better of rows and columns, with LZ4 | 89% | 75% | 99% |

We took the last, since it needs no C library. Leaves with few rows also grew to 12 KiB. What remains is nearly all hashes, keys and signatures. Further savings would have to come from the rows: each withdrawal repeats its account and its id,
the terms could have keys of 16 bytes, and four tables repeat each deposit's account and transaction. We did not try those, since most need a migration of released rows.

The earlier figure of 1,257 MB was too kind. It was taken just after a conversion, before the node had built its feed of deposits. A store that the same build wrote itself had 1,325 MB for each 100 days.

## Bytes written

Merging at a ratio of 10 instead of 6 made it worse at 100 days, 4.5 times the store, because a fourth merge of everything had just fallen due. Any fixed ratio has such sizes. But a node that catches up answers nobody, so it now merges at 15, and returns to 6 afterwards.
That last tidying is not in our figures, and can write the store once more. Not rewriting the tables that only grow at their end should halve the rest, and we did not build it.

## Memory

We expected the pages to save memory, and the peak stayed at 71 MiB. With `MALLOC_TRIM_THRESHOLD_=131072` it was 58, and with one arena 55, at a third more CPU for the replica. Once a process has freed a large block,
glibc keeps twice that much unused in each thread's arena. Turning that off takes `unsafe` code or the environment, so we removed the large blocks instead. Small runs of writes and 32 small caches of accounts gave 65 to 68 MiB at 20 days, and still 77 at 100.
A hook on `free` then found the log's records, of up to 2.6 MB. Streaming those gave 64 at 100 days. The program's own pages are 22 of them.

## Three sizes

These are single runs on four cores of a machine whose load was over 100, so only the CPU times mean much. [docs/performance.md](checks/earlier-figures.md#a-year-of-history) has those of a quiet one.

| Days | 100, the release | 100 | 200 | 400 | 20 busy ones, twice |
|---|---|---|---|---|---|
| Catching up, s | 307 | 59 | 94 | 194 | 55, 69 |
| CPU of the replica's thread, s a day | 2.85 | 0.30 | 0.30 | 0.31 | 1.36, 1.41 |
| CPU of all threads, s a day | 2.93 | 0.89 | 0.90 | 0.95 | 7.3, 7.2 |
| Bytes written for each in the store | 23.5 | 3.8 | 3.6 | 3.8 | 3.3 |
| Peak memory, MiB | 57 | 64 | 64 | 69 | 81, 79 |

A busy day has 100,000 withdrawals and 20,000 deposits, from [a patch](prototypes/busy-history.patch) to the writer.

On the quiet machine we stopped the script after 700 s, which was too soon for the release's three runs and for timing restarts with devices. That machine needed 0.73 of the CPU time for our replica's thread.
The release would then take about 220 s there, against our 28 to 34. So we estimate a factor of 7 or 8, and have measured only the 5.2 above. Both miss the target of 10.

We also let 15 devices and 4 producers open 100,000 accounts at 20× speed, with 100 ms added to each sync. This time the run went to its end. Every promise held, and none of the 19 lost its readiness.
The mean signing wait was 745 ms and the longest 1,298, on that same overloaded machine.

## What is left

- The replica's thread is still five times its limit. No item is over a tenth of it: copying nodes of the persistent maps twice for each block, two allocations for each row, and reading each block again for the feed.
- On the busy history, reading accounts takes two fifths of all CPU, at 23 µs each, since each read visits some thirty segments. Merging that table more often than the others should remove most of it.
- No history has references, forwards or strangers' transactions. A request with a reference costs the replica's thread a search of every segment, which grows with age. Five years of full Basalt blocks are hundreds of GB, and would take far longer than all that we measured.
