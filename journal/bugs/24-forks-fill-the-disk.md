# Bug 24: a miner could fill a cut-off node's disk

## How it showed

A miner combined its tickets into branches that each displaced the last as a node's best chain. With 60 tickets, the node held 20,869 blocks, and the number grew with the cube of the tickets.

## Cause

A block that had ever been 12 deep was never evicted, because a signer might be bound to it. Depth stood in for that, and a miner can make any number of blocks deep.

## Fix

A node now says which blocks it is bound to. Before it takes in a block from anyone else, it has the chain *hold* the blocks that are named by the mined or the pending payout, its pledges, its lock, the newest polka, and each valid proposal that it could
still lock on. No twin evicts a held block or its ancestors. A polka that comes before its block holds that block from the moment it is fetched. Locks and pledges are on disk, so a restart changes nothing.

Depth now only makes a block the last to go: a ticket keeps eight blocks if they have been deep. The requests of an evicted block are not lost, since they were [stored](08-lost-on-a-losing-fork.md) when it left the best chain.

An attestation holds nothing. It binds nobody, and a member that a miner has eclipsed would attest every branch in turn.

## Cost

After more than eight deep twins, only the nodes that are bound to a block still have it, and the others must fetch it from them. A miner can still make a cut-off node spend time on reorgs.

## Tests

`a_miners_forks_take_room_in_proportion_to_its_tickets_however_it_combines_them` and `a_held_block_outlasts_any_number_of_twins_that_were_deep_and_no_other_does`, in `crates/chain/tests/chain/forks.rs`.
In the simulation's `locks.rs`, two tests set a dozen deep twins against a restarted device's lock and against a pending emergency payout. Both fail if nothing is held.

## Checked independently

We read the eviction rule against every route by which a peer's block enters the chain, and against restarts, and found no way past the bound and no block of a lock, a pledge or a payout that a twin can evict. We wrote no new test.
A block that is only [endorsed](../../crates/chain/src/chain/endorsed.rs), by a replaced polka or by another node's undone payout, is not held. No signer on this node is bound to it, and the nodes that settled it go on offering it.
