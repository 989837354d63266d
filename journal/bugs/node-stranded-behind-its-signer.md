# A node was stranded behind its own signer, once that had joined

## How it showed

An independent test of the operator's tools switched a pool's machine off for four epochs, and damaged the signer's store. The signer joined by snapshot and signed. Its node, whose store was whole, never caught up, and asked for a peer that it cannot have.

## Cause

Such a node's only peer is its signer. A signer that prunes already deleted no block that its node lacked, but it never fetched one from below its snapshot.

## Fix

It fetches old blocks down to its node's sealed block. The node could have joined by itself instead, but that would lose the deposit addresses which only it holds.

The signer fetches none for a node that has sealed nothing, since that one joins. Nor does it once this process has deleted blocks, because the deletion runs in the background and could leave holes. So a node that is restored from an old backup beside a running signer must still be wiped, as its status says.

## Test

`a_signer_that_joins_and_prunes_fetches_the_blocks_that_its_node_has_missed` in `larkspur/tests/node/joining.rs`.
