# A wiped node denied a payment just when it could be reclaimed

An independent test of joining wiped a node once an unforwarded payment of 2 BTC had 1,008 confirmations. The node said `not_found`, whether it joined or replayed. `wallet reclaim` took back a newer payment, left that one, and succeeded.

## Cause

Both searches went back 1,008 blocks, which is where a reclaim becomes possible. The search before the snapshot also skipped Basalt's first block, and stopped until a restart after 20 failures of any kind. Lists passed for whole while it ran.

## Fix

Both go back to the election of the oldest set that guards its keys. Lists and unknown txids get `not_ready` during the search. An outage only delays it. If the server has pruned a block, a list ends with `pruned`, and `reclaim` then asks for `--scan`.

## Cost

[The design](../one-reader-of-blocks.md) has it. A payment to a set that no longer guards its keys still needs `--scan` after a wipe.

## Tests

`a_wiped_node_finds_a_payment_that_can_be_reclaimed_whether_it_joins_or_replays` and `a_list_does_not_end_while_the_server_lacks_blocks_that_may_hold_a_payment`.
