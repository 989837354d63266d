# After a node's restart, one reference named two payments

## How it showed

An independent test of the wallet restarted the node while a withdrawal was held, and gave its reference to another payment. Both commands succeeded, and only the second was paid.

## Cause

The wallet looked a reference up in its outbox only for requests with nonces, and ignored one with other terms. It did not file a list's rows at all.

## Fix

An open request keeps its reference until it is saved, cancelled or expired ([one place](../one-place-for-a-payments-fate.md)). Lists are filed in batches.

## Cost

A list writes and syncs one file for each 500 rows.

## Tests

In `product/fates.rs`, `a_request_that_every_node_has_forgotten_keeps_its_reference_also_if_it_is_a_row_of_a_list` fails with release 0.2.0's programs, and passes now. The case that first showed it now holds, with and without its trigger.
