# A reorg of one block ended the wallet's walk

An independent test of the clients undid the block of the newest payout. `deposit` and `addresses` then failed until they were given `--genesis` again. With twelve commands at once, 4 of 1,500 failed in the same way without any reorg.

## Cause

The checkpoint names the newest payout's block, and the wallet had nothing else to start from. It also overwrote that file in place, so another command could read it empty.

## Fix

The checkpoint has the hash of genesis, so the wallet takes the node's copy if it has that hash, and starts over. A second, deeper checkpoint would have needed a new format.
It still refuses a Basalt server that is below the checkpoint, since that would take the walk back to sets that have left. The file is now replaced by renaming.
An independent attack found that this had made it private to its writer, and needed a writable folder. It has its usual mode again, and is overwritten where it cannot be renamed.

## Cost

After such a reorg, one command reads about a block for each epoch.

## Tests

`the_wallet_goes_on_checking_addresses_without_genesis_after_a_reorg` failed without the fix. It also refuses a forged genesis. We did not run `a_walk_leaves_the_file_alone_that_another_command_is_reading` without its fix.
