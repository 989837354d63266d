# After a deep reorg, the feed took back a saved entry

## How it showed

An independent test of the whole cluster found it on real processes. Basalt undid a saved deposit, and mined its payment again at another height. At every node, the entry that had been `saved` with customer 7 turned into `unattributed`, and a new `saved` one followed.

## Cause

Each read looked for a sighting at the payment's present height.

## Fix

A sighting attributes a payment [by its txid alone](../whose-deposit.md). That file has the cost.

## Tests

`a_deep_reorg_changes_neither_the_feed_nor_whose_a_deposit_was_even_at_a_node_with_an_empty_disk` is in `crates/cosign/tests/custody/attribution.rs`. `a_node_finds_a_payment_by_its_txid_if_no_sighting_names_its_block` has the same fault with a reorg of one block.

Each failed with the earlier code for deposits. The first case now passes on real processes.
