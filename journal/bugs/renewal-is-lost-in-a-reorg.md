# A block erased an accepted renewal, and a reorg then dropped the request

## How it showed

An independent test of the record of requests renewed a named withdrawal just before another node's block recorded its first signature. A split ended after that signature's last height, and undid the block.
The request went from `recorded` to `not_found`, with 2,800 blocks of the renewal left.

## Cause

[The collection of signatures](accepted-signature-is-dropped.md) holds nothing while one signature beats all the others, since the mempool's entry has that one. But a block removed the entry whichever signature it recorded.
Our earlier test renewed with a lower fee, so neither signature beat the other, and it missed this.

We found two siblings in a reorg between branches that both record the request. The old branch's signature was forgotten, even if it was the better one.
And the kept signatures were still tied to the old height, so a seal at that height erased them while the request was unsealed.

## Fix

The waiting signature joins the collection when a block records a worse one. An undone block's signature joins it if the new branch records the request, and all then stay until the new height is sealed.

We did not keep every renewal in the collection from the start, because a signature that beats all the others could then be refused for lack of room.

## Cost

A reorg keeps the signature of each request that both branches record, without comparing the two, until the seal. Those share the 37,500 places for signatures of recorded requests. A full collection keeps no more, and a restart still forgets them.

## Tests

These three, in `crates/chain/tests/chain/named.rs`, failed before the fix: `a_better_signature_outlives_the_block_that_records_a_worse_one`, `a_recorded_renewal_outlives_a_branch_that_records_the_first_signature`
and `a_renewal_outlives_a_seal_at_the_height_from_which_a_reorg_has_moved_its_request`.

The case that first showed it passed twice on real processes, and its control once. In two more runs the producer got the renewal in time, so they showed nothing.
