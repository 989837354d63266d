# A node that was upgraded late denied a final reclaim

## How it showed

An independent test of upgrades found it on real processes. One node kept running 0.1.0 while a payment to a numbered address was reclaimed. After its upgrade it called that payment `not_forwarded` for good, and advised a reclaim.

## Cause

Release 0.1.0 goes on reading Basalt while its peers refuse it. It did not know the numbered leaf, found no reclaim in that block, and noted the block as read.

## Fix

After the migration, a node of a network that 0.1.0 founded reads the witnesses of some blocks again. They start 1,008 blocks after the network's upgrade, since no numbered address was paid before that. It answers about deposits only once it has. That also mends a store that 0.2.0 had taken over late.

## Cost

A store of 0.2.0 does not show whether it was taken over late. So every node of such a network reads those blocks once, and its routes for deposits answer `not_ready` meanwhile. A network that 0.2.0 founded reads none.

## Tests

`an_upgraded_node_reads_again_the_blocks_that_could_hold_a_reclaim_from_a_numbered_address`, in `crates/cosign/tests/custody/deposit_answers.rs`, failed without the fix.

The first case now passes on real processes.
