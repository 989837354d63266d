# One reader of Basalt's blocks

## The problem

Four pieces of code read a Basalt block for deposits: for a new block, for a late watch, before a snapshot, and for a missed theft. Each wrote other rows, and the answers joined them. Any spend without an arrival or a reclaim was a theft.
So [a node that had joined called honest deposits stolen](bugs/joined-node-calls-deposits-stolen.md).

## The rules

1. `Tracker::read_block` reads every block, whatever the occasion. It stores the form of each spend that has no arrival, while it holds the transaction.
2. A block is *unbooked* if it lies below the snapshot, or has been pruned. There a forward is known by its form: a memo with an entry for each input, and an output to a vault address that backs them. Each of its inputs gets a row, watched or not.
3. A payment that such a forward has spent has no entry of its own. Its credit speaks for it, or the node says that it lacks the block.
4. Nobody searches a block for payments before the search from the snapshot has passed it, since its spends may be unknown.
5. A deposit that waits in the snapshot's books gets its arrival from its claim, when the search reaches that block.

## The options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does an old forward leave? | A row for each input. | An arrival, as the finders suggested. An arrival without a credit means "waits for a sweep", so a node that prunes would show every old saved deposit as `confirming` for good. |
| Where do waiting deposits come from? | The books' claims, copied when the search begins. | The forward's memo cannot say whether the deposit still waits, and covers no coinbase. Asking the books at each old block misses a claim that is swept meanwhile. |
| How are the thefts of 0.4.0 kept? | A spend without a row is a theft only in a block that the books have connected, since they listed every forward in it. | A migration would read every payment at the first start, and miss what an operator's return to 0.4.0 adds. |
| How far back does a node search? | To the election of the oldest set that guards its keys. A node that prunes keeps to 1,008 blocks. | 1,008 blocks for all ends just where a payment becomes reclaimable. All of Basalt would make a join as slow as a replay. |
| What if the server lacks a block? | Lists are served, and end with `pruned`. The node asks again every 30 s. | `not_ready` would stop `wallet deposits` for up to three weeks. Ending the list would deny payments. |

## What it costs

- A joining node reads about 3,200 old blocks in place of 1,008, and answers `not_ready` to lists and streams of deposits meanwhile. The feed is not held up.
- Every node that does not prune keeps the tags of those blocks, at six bytes for each Taproot output, and a late watch can make it read that many again.
- A joined node stores about 110 bytes for each payment that was forwarded in those blocks.
- A store of 0.4.0 that has joined, pruned or seen a rewind reads its sealed blocks once more, newest first, and says `not_ready` of those that it has not reached. Its few rows of `deposits/forwarded-before-snapshot` are left unread.

## The test of the kind

`testing/sim/tests/network/deposit_views/seeded.rs` plays payments to old and new sets, late watches, joins, pruning that is switched on and off, and shallow and deep reorgs. It holds every answer by txid, the list, the pending deposits, the feed and the stream's log against an archive's.
It ends by following the guide, and compares each customer's deposits with what Basalt's best chain has forwarded. It leaves out two figures that only a node which read a block can know: a payment's own height once it is in the vault, and the confirmations of a saved deposit.
