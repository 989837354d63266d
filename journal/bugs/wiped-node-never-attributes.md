# A node that had missed a deep reorg never named the customer of a deposit that was mined again

## How it showed

An independent test of the store found it on real processes. After a recovery, nodes with their disks listed a deposit as `unattributed` and then as `saved`. A node that was wiped, new, or merely stopped through the reorg listed only the first, for good.

## Cause

The feed passes an undone credit before the node has fetched its forward, so that one missing transaction holds up no other account. It then did not know that the later sighting was of a credited payment, and wrote no row for it.

## Fix

While an account has such a credit, each of its sightings gets a row, and the read decides what the row says. The migration to store 6 reads the sealed blocks again, which adds the missing rows. [whose-deposit](../whose-deposit.md) has the design and its cost.

We found a sibling by reading. A deposit with a memo could be mined again at a fee that took it all. A new node then had that block's row, kept it in place of the undone one, and left the deposit out of its feed.

## Tests

They are in `crates/cosign/tests/custody/attribution.rs`, and the seeded trials of `deposit_faults.rs` reach the same state.

- `the_migration_mends_a_feed_of_the_last_release_and_keeps_its_cursors`
- `a_deposit_with_a_memo_stays_in_a_new_nodes_feed_although_it_was_mined_again_at_a_fee_that_took_it_all`

Each failed with the earlier code for deposits. The first case now passes on real processes.
