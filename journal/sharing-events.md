# Describing each event once

## The problem

With 1,800 unfiltered streams open, one full payout cost release 0.4.0 about 90 s of CPU time, and the node hung up on them thousands of times. Each stream read and described its own page of 200 events, and wrote a kilobyte at a time.
Their pages came to more than the port's 64 MiB, so the limiter evicted honest readers, which came back and had their pages made again.

The workload has five devices and a follower, on four cores of a crowded machine. The streams wait at the end of the queue, and Basalt mines 3,219 payments. That is 5.8 million events and 3.7 GB.
One client reads them all. It checks that each stream got exactly its events in order, with the right ids, and compares each payment with Basalt's block.

**The limit** was put at 4 s, for 1 GB a second on each core. It is nearer 6 s here. In a profile of the first attempt the kernel took 7 s, of which 2.9 went to clearing the sockets' pages, since this kernel clears every page that it hands out.

## The options

| What is shared | Verdict |
|---|---|
| A page's whole text | Each event has an id, which names the payouts that this reader has heard of. Two streams at one cursor can differ in that. |
| A page's JSON, by its first cursor | Streams at different cursors share nothing until their pages line up, and streams for one account never share with the others. |
| Nothing is held: a stream reads what its socket can take | It needs a roll call for every 25 events of a stream with a small socket. |
| Streams hold weak references into a cache | Readers at scattered cursors push each other's pages out, and each is then described up to eight times. |
| **Each event's JSON, with a budget that counts it until the last stream lets go** | It works at any cursor and with any filter. A stream holds eight bytes for each event. |

Only the last was built.

An event's JSON depends on the two tips, the counts and the delay. The table is therefore kept for one such *basis*, and dropped when that changes. The basis has the hash of Basalt's block, since a reorg can leave every count as it was.

The shared events have 8 MiB. When slow readers hold all of that, a further event is its stream's own, and is charged to its connection. A stream's page takes at most a quarter of its connection's fair share of the port's memory, and its text at most half.
So streams of the queue alone cannot fill the budget. They get shorter pages and smaller writes instead.

## What each step gained

Each row is one run.

| Build | CPU, s | Cuts | Another client's slowest read, s | Peak, MiB | The machine's load |
|---|---:|---:|---:|---:|---:|
| Release 0.4.0, with a client that checks less | 85.3 | 1,339 | 3.6 | 129 | 76 |
| Shared events, and writes of 18 kB | 14.7, 14.4 | 0 | 0.7, 0.4 | 97, 102 | 68, 54 |
| And no roll call for a page that others have read | **8.5** | 0 | 0.3 | 110 | 48 |

We did not measure the sharing and the larger writes apart. By the release's profile, describing took 60% of its time and writing 23%.

We had not expected the second step. Every page still waited for a roll call, and 1,800 streams kept those going without a pause, which cost the node's other threads 3.7 s.
A stream that has more to send now takes it from the table, if that still has the basis of its last snapshot. It then sends just what a longer page would have held.

| Other traffic, with 1,800 streams | Events | CPU, s | Cuts | Release 0.4.0 |
|---|---:|---:|---:|---|
| Each follows one of 20 accounts, of which one has half the payments | 1.5 million | 4.9 | 0 | 30.7 s, 5,425 cuts |
| They open at random cursors, and a third follow one account | 2.3 million | 6.9 | 0 | 34.9 s, 242 cuts |
| Ids name twelve payouts, and a block comes every 0.3 s | 5.8 million | **30.7** | 0 | not run |
| The same, beside 200 clients that ask for the history and never read | 5.8 million | **31.2** | 0 | not run |

Every event was right in each, and the new build peaked at 74 to 107 MiB.

## What stands in the way

The target of 8 s is missed by half a second on this crowded machine. Most of what is left is the kernel's copy. Writes of 64 kB would save some system calls, but a stream must hold what its socket has not taken, and 1,800 such texts do not fit.

**The last two rows cost over three times as much, and we did not profile them.** Their load was 62 and 111. We suspect the blocks: each changes the basis, and slow readers then hold the shared memory with events of the old one.
Real blocks are a hundred times rarer, but one that comes during a payout's seconds would have some of that effect. Longer ids also add about a quarter to the bytes.

The events of deposits are not shared. Many streams on one account's deposits each read them on the replica's thread.
