# A cursor names its branch

## The problem

An event's id named only the payouts that were not yet confirmed. For all else a stream guessed, at every page, from the node's own list of undone payouts.
So a node that had never read the undone blocks left a client with a dead txid, and one that had seen an old reorg repeated payments. Four fields of each stream existed to damp those guesses.

## The options

| Option | Result |
|---|---|
| Two Basalt block hashes, for the last `paid` and the last `confirmed`, and a `rewound` event | Every shallow reorg repeats up to five blocks of payments that stand, and a deeper one guesses 144 blocks. Nodes of 0.3.0 refuse such an id, and its clients cannot parse the event. |
| A locator of Basalt blocks, packed into parts that 0.3.0 ignores | About 120 characters, but a node of 0.3.0 could then correct nothing, and it needs a table of block hashes that pruning would take. |
| A locator of payouts, in the parts that 0.3.0 already has | Chosen. Both releases read each other's ids, and it needs only the table of payouts. |

An id names the seven newest payouts and five older ones, the last of which is the first that the reader could have heard of. A node resumes after the newest that stands.
That is exact for a reorg that undoes up to six payouts. For a deeper one it is never too late, and in a test of every depth over 5,000 payouts it repeats at most 20 times as many as were undone.
No short id can be exact at every depth, since it would have to tell apart every place at which two histories first differ. The cost is up to 230 more characters in each event, and some twenty reads when a stream opens from counts.

## What could not be deleted

The plan was to delete the list of undone payouts, and to resume bare counts from `confirmed`. That would repeat up to five blocks of payments at every resumption, for clients that the documents of 0.3.0 allowed to pass counts, and it would
no longer correct them once the replacement was confirmed. Two tests and the checker hold a node to both. The mempool's view reads the list too.
So it is now read once, when a stream opens from a cursor that names no payout which stands (`stream_position/counts_alone.rs`). Bare counts keep the old limits, which no node can lift.
