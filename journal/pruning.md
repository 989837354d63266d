# Pruning

## The problem

A node that keeps everything was estimated at 96 GB after five busy years, of which 7.7 GB are state. The target for one that prunes was 10 GB. It must sign what an archive signs, and must never turn "I have deleted that" into "that never happened", since a client pays again when it hears the second.

## What may go

A node that has joined by snapshot already works without old blocks, and had been tested for it. So the rule is: keep what a node would hold that had joined by the newest snapshot 2,016 Basalt blocks deep. Snapshots and pruning call the same function for how far back that reaches, and both kinds of node mark their lack in the same row.

That snapshot reaches an epoch below its own block, and the horizon moves once a day, so a node holds 16 to 17 days. Four things reach further, and were each found by reading every use of an old row.

| Row | Why it stays |
|---|---|
| The watches of sets that still guard their keys | They are in every snapshot, for three weeks. Release 0.3.0 stored them only in blocks, so an upgraded node keeps those blocks until the sets retire. |
| The newest old credit | It vouches for the log. On a quiet network it can be months old, and a node that lacked it would take it for undone, and halt. |
| A payment that was never forwarded or credited | Its owner still has to reclaim it. |
| Seatings | They take 2 kB a day, and with them an audit can go on from yesterday's. |

The depth is counted from the lower of the books' height and the sealed block's, so a false Basalt server cannot make a snapshot seem deep.

## How the rows go

| Option | Verdict |
|---|---|
| Undo each old block's rows on the replica's thread, as a reorg does | A busy day has about half a million rows, on the thread that votes. And nothing is freed until the oldest segment is merged, which sizes alone put off until the store has grown sixfold. |
| The same from another thread | It still writes a removal for each row. An archive of five years would first grow by an estimated 30 GB, just when its operator is short of room. |
| Load an old snapshot into a second store, and replay two weeks | It needs a restart, and loses the node's own requests and watches. |
| **Leave the rows out of one merge of all segments** | It writes only what stays. The manifest makes it atomic, so no reader finds a request without its block, and a kill leaves all or nothing. |

The first three were not built. The price of the last is that it rewrites the accounts and the kept history each day. The references have files of their own, and are not touched. It starts in the second half of an epoch, away from the snapshot and the recycle, and gives up if it has used three quarters of the free room.

There is no row that says the work is done. The oldest block shows it.

Each table says whether it is state, history or index, and a sieve refuses one of state. A test reads the sources, and fails for a table of history that no sieve names.
That reading also found `deposits/covered`, which had a row for each watched account and epoch for ever, at every node. Its rows now go with their addresses.

## A deep reorg with a pruned Basalt server

The books can undo 24 blocks. After a deeper reorg they read Basalt again from the vault's first block, which a pruned server lacks. The snapshots hold the books, but a node skips some, and keeping 15 of them would take 7 GB.
So a node that prunes stores a copy of the books alone every 288 blocks, eight in all, and goes back to the newest below the fork.

A node that prunes also keeps two snapshots where an archive keeps three, which saves 480 MB.

## What clients are told

`pruned` is not retryable, like `no_index`. A program written for 0.3.0 would otherwise ask the same node for ever.

Our first plan had `pruned` simply replace every "unknown". That made the wallet useless, since it looks up each request that it is about to send. The lookup now has `even_if_pruned`, and the wallet then asks about the reference, which a node never forgets.

A used nonce is the one answer that cannot be had. No state says which request used it, so such a node never says `nonce_used`.

Two faults of joining were mended on the way. A node that lacked old blocks passed `/readyz`, so wiping nodes in turn could destroy the last copy. It now fails that until it has them, and still signs at once.
And a node that had joined an amended network said `not_ready` for ever about deposits to older sets. It now says `pruned`.

## Measured

`larkspur history write DIR --busy --prune --aged-days N --epochs 17` writes the state of N busy days directly, and 17 real days on top. Each figure is from one run of the test build, on a machine with a load of about 100. The larger store lay in memory.

| Age | Store after pruning | Peak while it prunes | The store's thread | The thread that asked |
|---|---|---|---|---|
| 184 days | 1.81 GB | 2.79 GB | 23 s, 27 s | 5.8 ms, 4.5 ms |
| 1,843 days | 9.69 GB | 10.98 GB | 45 s, 32 s | 3.6 ms, 4.1 ms |

The store stayed level from the first pruning to the second, where it had grown by 70 MB a day. At five years the references and their index take 7.4 GB, the tables 1.3 GB and two snapshots 1.0 GB.
So the target of 10 GB holds but for the half minute of each day's rewrite. The writer derives no watched address, so it lacks their pages and the payments' rows. We estimate those at 0.2 to 0.6 GB, which could take a real node just over.

Our first version waited until the deposits' log had nothing left to do. The writer's never gets there, and so nothing was pruned. A flood of watches could have done the same to a node. It now waits only until the log has passed the horizon.

## Left open

- A node that needs old blocks does not look for a peer that has them.
- A join by a node that prunes fetches nothing below its snapshot, so for two weeks it survives only a shallower reorg.
- Payments that are never forwarded, or are reclaimed, keep their rows for ever.
- The wait of payouts during a large rewrite was not measured.
