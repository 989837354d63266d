# The chain's state, in memory and on disk

## The problem

A plain node has 64 MiB, and a network has 50,000 accounts. In good health only 11 blocks are unsealed. But when a layer
is below quorum Larkspur goes on growing until the emergency deadline: 4,032 Basalt blocks, or about 80,000 of its own. A
reorg may start at any of them, and a device must be able to judge a block on any branch. So the state at every unsealed
block has to be within reach, and a restart must not replay history.

## Two ways, both built

**A state in every block.** The maps are persistent (`imbl`), so a block's state shares all that it did not change with
its parent's. Any state is one lookup away and a reorg swaps a pointer. It is the simpler code.

**Three states, and deltas.** A node holds the state at the sealed block, at the tip, and at the last block it saw off the
best chain. Each block's writes, with the values before and after, go to disk. Any other state is reached by walking them
back from the tip and forward along the branch.

`cargo run --release -p chain --example footprint -- BLOCKS sealed|unsealed`: 50,000 accounts, 2,000 producers, seven
withdrawals in every block. One run each, on a busy machine (load 28 on 32 cores), over a store in memory: the times are
rough and leave out the disk. Memory is what opening the store adds to the process.

| | Blocks | Unsealed | Memory | Restart | Adding a block |
|---|---:|---:|---:|---:|---:|
| A state in every block | 20,000 | 11 | 4.6 MiB | 82 ms | 447 µs |
| | 20,000 | 20,000 | 905 MiB | 1 s | 512 µs |
| | 80,000 | 80,000 | 3,597 MiB | 6 s | 481 µs |
| Deltas | 2,000 | 11 | 4.1 MiB | 53 ms | 399 µs |
| | 20,000 | 11 | 4.1 MiB | 88 ms | 477 µs |
| | 80,000 | 11 | 4.2 MiB | 86 ms | 466 µs |
| | 20,000 | 20,000 | 15 MiB | 194 ms | 437 µs |
| | 80,000 | 80,000 | 39 MiB | 565 ms | 485 µs |

In good health there is nothing between them. In an emergency, sharing does not save the first: a write copies a whole
path of tree nodes, which came to 46 KiB a block. It would run every node out of memory just when the network is already in
trouble. Deltas stayed. The other is in the history, as "Try keeping a state in every node of the tree".

## The snapshot is a table

A snapshot of 50,000 accounts is 2.4 MB. Writing one at every seal is too much, and writing one now and then adds a replay
and a second thing to keep consistent; neither was built. Instead the sealed state is a set of rows that say where it
differs from genesis, and sealing a block writes only the rows that the block changed. All told a block of seven withdrawals
writes 4.3 kB: itself, its indexes, its delta and those rows. The seal that names it comes on top. A restart reads genesis,
the rows and the unsealed deltas, and checks no signature.

The queue and the index of requests are tables of the best chain, sealed or not, whose ends a reorg rewrites. Reading the
queue is then one scan, with no seam at the sealed block.

## Parked blocks live in the tree

A block that the node's own Basalt or clock does not yet vouch for could wait in a bounded list beside the tree. But a
seal may name the end of a parked branch of any length, and the node must follow it. So a parked block is validated like any
other, stored, and only passed over by fork choice. The limit per ticket (`lottery.md`) bounds it.

That opens one hole, which is closed on purpose. A block's Basalt height decides whether a seal needs half the weight or a
third, and in a parked block that height is only the producer's word. So the lower threshold applies only once a block that
the node vouches for has reached the deadline.

## What it costs

- A block on an old fork costs a walk from the tip, one read for each block between. A rig with an old ticket can cause that
  walk again and again during an emergency. It has not been measured.
- The sealed state and the tip's share memory after a restart, which is when the table was measured. They drift apart as
  accounts are touched, so a node that has run for long holds up to one more copy of the accounts.
- What grows with history: one address for each epoch in memory; blocks, seals and indexes on disk.
- Accounts and advertised keys are never deleted, and creating one is free or nearly so. Only the block size limits how fast
  they grow. A network in the open needs a fee for it.
