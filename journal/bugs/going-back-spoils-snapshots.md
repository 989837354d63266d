# Going back to release 0.3.0 across a reorg spoilt later snapshots

## How it showed

An independent test of upgrades had a pool mine a few blocks alone, go back to 0.3.0, lose them, and upgrade again. After the amendment its snapshots had another root, and it raised `snapshot_mismatch`.

## Cause

A block's watches are also stored by height, so that they outlast the block. Release 0.3.0 does not know that row, and left the loser's in place. A snapshot preferred the row to the block.

## Fix

Release 0.3.0 cannot follow the rules that have snapshots. So up to the first snapshot the block counts before the row, and a node that prunes writes those rows anew before it deletes their blocks. That replaces the rule by which it kept any block whose row was missing.

A row that names its block would need a new table, and would not mend the rows that release 0.4.0 has left. Always reading the block would have each snapshot read three weeks of them.

## Test

`the_watches_of_a_block_that_lost_a_reorg_under_the_last_release_are_in_no_snapshot` in `chain/tests/chain/snapshots.rs`.
