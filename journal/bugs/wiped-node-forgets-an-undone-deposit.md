# A wiped node forgot whose an undone deposit was

## How it showed

An independent test of the store found it on real processes. A deep reorg removed a saved deposit's payment for good. A node that then lost its disk showed the deposit as final with no customer, amount paid or epoch, and its feed never named the customer. The other nodes did.

## Cause

The sighting was sealed, but a node judged it only by the best chain's block at that height, and so took it for false.

A sibling showed when we read the code. If the reorg came before any block had sighted the payment, every node dropped its sighting, and nobody ever named the customer.

## Fix

Every node fetches and keeps the transactions that paid into an undone forward, from its Basalt server or its peers, and judges sightings by them. Until it has them, it answers `not_ready` for that deposit. It also offers the sightings that are still owed. [whose-deposit](../whose-deposit.md) has the design and its cost.

## Tests

They are in `crates/cosign/tests/custody/attribution.rs`.

- `a_deep_reorg_changes_neither_the_feed_nor_whose_a_deposit_was_even_at_a_node_with_an_empty_disk`
- `a_node_whose_server_lacks_an_undone_payment_is_unsure_whose_it_was_until_a_peer_sends_it`
- `a_payment_that_is_replaced_before_any_block_has_sighted_it_still_gets_its_customer`

Each failed with the earlier code for deposits. The first case now passes on real processes.
