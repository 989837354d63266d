# A late handover stopped every node whose Basalt server pruned

## How it showed

Two independent tests, of the connector and of pruning, held a handover up for 3,100 blocks and paid 330 sat to the incoming address. When it was mined, the pruning devices asked for that payment's block, which their server had deleted. They never read another block, and nothing was saved.

## Cause

A handover's rescan reads the blocks since the election. The server was asked to keep 3,024 blocks, but nothing bounds that wait.

## Fix

The node [keeps what the next handover will need](../keeping-blocks-for-a-handover.md).

## Cost

Up to 1 MB of disk for each block of a wait that is longer than a day, and one more download of that first day's blocks.

## Test

`a_late_handover_needs_no_block_that_the_server_has_pruned_and_its_copies_go_in_the_end` in `testing/sim/tests/network/pruning.rs`.
