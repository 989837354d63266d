# A pruning node threw its books away over one lost block

## How it showed

In an independent test of the connector, a node's server lost one block that the devices had never read. Ten seconds later the node deleted its books and all its checkpoints, and asked its pruned server for the vault's first block for ever.

## Cause

Leaving a branch that nobody else has was built for networks whose blocks anyone can forge, before nodes could prune. It ran on all networks, and always from the first block.

## Fix

Where blocks take a key or real work, the lost block was really mined, so the node keeps it and waits for a branch with more work. Elsewhere a pruning node goes back only to its oldest checkpoint, if the server has got that far.

At first no node ever left such a branch. That kept a device out for as long as its server's lost branch was ahead, which the case of [a false Basalt height](rebooted-device-keeps-a-false-mark.md) showed. A node that does not prune now leaves a branch that is six or more blocks ahead, as it did before. `a_node_leaves_a_branch_with_signed_blocks_too_if_that_is_far_ahead` shows that.

## Cost

A node whose server has lost a signed block is unready until Basalt has mined two more, or the server has found the block again.

## Tests

`a_pruning_node_whose_server_loses_a_signed_block_keeps_its_books` in `testing/sim/tests/network/pruning.rs`, and `a_pruning_node_that_leaves_a_branch_needs_no_block_below_its_checkpoints` in `books/tests/headers.rs`.
