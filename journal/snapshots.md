# What a snapshot is, and how a block commits to it

## The problem

Nothing committed to the state, so a new or wiped node had to replay every block and read all of Basalt. After five busy years that was estimated at five to seven hours.
A snapshot helps only if a stranger's copy can be checked, and if a node that starts from it signs exactly what the others sign. It must also cost the main job nothing: no block, seal or payout may wait for it.

## How often: once an epoch, or a tree in each block

Both were built. The machine was busy, with a load of 30 to 80 on 32 cores, and each figure is from one run.

| | A snapshot once an epoch, 10 million accounts | A Jellyfish tree (`jmt` 0.12), a million | The same, 10 million |
|---|---|---|---|
| CPU in a busy day | 3.6 s, on a thread of its own | 4.3 s, in the execution of blocks | 6.1 s |
| On the replica's thread | 0.15 ms, with almost empty books | all of it | all of it |
| Read from the store in that day | one pass in order | 602,000 nodes at random | 700,000 |
| Written in that day | 480 MB, once | 317 MB, which the store's merges write again | 401 MB |
| Kept | 480 MB for each snapshot | 166 MB | 1,644 MB |
| To load the accounts | 5.6 s, or 12 s of CPU | 35 s | about ten minutes of CPU |
| More memory | 1 MiB to make, 7 to load | a cache of nodes | a cache of nodes |

`crates/custody/examples/snapshot.rs` measures the first column on a real disk. [The prototype](prototypes/tree_in_each_block.rs) keeps its nodes in memory, so its times leave out the disk. They are times on the clock, which the load lengthens.
A busy day changes 120,000 accounts. The tree alone would use more than the 2.5 s that replaying a whole busy day should take, and a replay can skip every snapshot but the last. It also covers only the accounts, so the books would still need a snapshot.
What the tree offers is a proof of a balance at any block. A snapshot proves it as of the last election.

The first version took 6.6 s. It read the accounts through the typed table, which allocates twice for each row and pushes the replica's pages out of the cache. Visiting the values in place, uncached, gave 3.6 s.
Of that, SHA-256 has 14%, and undoing the store's layout by columns 19%. The limit is about 1 s, for hashing and copying 480 MB.

## Who vouches for the root

**The first design had each node check the block against its own root,** and park the block if they differed, as with a false credit. It was not built, because it has no good answer for a node that lacks its root so far.

- If such a node accepts the block, one miner commits a false root in the block after the close, before anybody has the true one. It is then sealed like any other.
- If it parks the block, seals wait for digests. Honest miners could hold back for some hours, but a quorum that was restarted in the middle, or is slow, would still park the whole chain above that block. So every node would need a journal from which to finish the snapshot after any restart.
- Either way, one byte on which two honest nodes differ would stop payments. The snapshot has 26 parts, and some come from stores that three releases have written.

**What was built has the signers sign the root,** and the block carry the normal quorum of both layers. It costs 35 small messages and about 2 kB in each epoch. Whether the block is valid then follows from the chain alone.

| | What happens |
|---|---|
| A hostile miner | It can only leave the field out, and the next miner puts it in. |
| A hostile signer | A node keeps one signature for each seat, so it wastes its own. One layer alone reaches no quorum. |
| A slow signer | It signs late. The field is good until two more elections have closed. |
| A restart in the middle | That signer does not sign. If too many are missing, the epoch has no snapshot, and new nodes replay one more day. |
| A node that differs | It raises `snapshot_mismatch`, and goes on. If many differ, there is no snapshot and payments go on. |
| A reorg of Basalt | The commitment names its Basalt block. It stays valid, and is of no use to a node whose chain lacks that block. |

The signers are those that hold the baton at the closing block. The set in office is not a function of the blocks, and the newest elected one may never be seated.
The price is that an emergency makes no snapshot, since it has no normal quorum. Lower thresholds would have given old keys and small coalitions a way to sign.

## What it holds

The chain's state is too little to sign from. `docs/formats.md` lists the parts. These were the traps.

- **The books exist only at the tip.** A node copies them and undoes the blocks above the header's height. It can undo 24, so a node that is far ahead on Basalt makes no snapshot of that epoch. The undo itself is left out, since its length depends on the reorgs that a node has seen.
- **Nodes remember different coinbases.** An upgraded store has read fewer. Only those that are still immature go in.
- **Seals are not alike at all nodes,** since each may hold other signatures. The offices go in without them, and a node takes an old seating back when it is shown one.
- **Watches lay only in blocks.** Reading a month of those for each snapshot would cost more than the accounts, so they have a table now. A store of 0.3.0 falls back on its blocks.
- **A missing header was taken for a rival's.** A loaded node would have read any replayed old seal as a conflict, and halted for good.
- **A scan for withdrawals began at the first row that existed.** After a reorg below the snapshot, a loaded node would have been handed later withdrawals for earlier ones. It now gets none, and the snapshot reaches an epoch further back than payouts read.

`Cut::write_state` and `Books::canonical_at` name every field, so new state does not compile until someone decides whether it belongs. A loader refuses a part that it has not read.

Chunks are files beside the store's segments, named by their digests. In the tables they would pass through the log and every merge, and only the replica's thread could write them. Unchanged chunks are shared between snapshots, but with random keys nearly every chunk of accounts changes in a day.

In a run on real processes, four devices and three producers with separate signers began on release 0.3.0, were upgraded one by one and amended the rules. Their 14 stores and that of a follower which replayed everything gave the same root in all eight epochs after that.

## Left open

- A node that restarts in the middle does not try again, and one that catches up makes only the newest snapshot, if its books are near enough.
- After a reorg below its snapshot, a loaded node reads Basalt from the vault's first block. Going back to an older snapshot would be quicker, and a pruned Basalt server will need it.
- The snapshot is made at the close of an election, and so beside the handover. A cut in the middle of the epoch would move that work to a quiet hour.
