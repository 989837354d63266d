# `wallet watch` bought a watch twice

## How it showed

An independent test of deposits interrupted the purchase of 525,000 addresses and ran it again. The account paid for both.

## Cause

A watch's fee is part of its id, and so of the name under which the wallet and the node look for it. The first purchase had raised the fee.

## Fix

The node also indexes a watch by its terms at any price, as it does a withdrawal at any amount, and the wallet looks for those. Matching only in the outbox would have missed other machines. A rerun offers the present price, under the same nonce, only if no block has used that nonce.

## Cost

One more row for each watch. The migration to store 6 adds it for earlier ones.

## Tests

In `product/fates.rs`, `a_watch_that_is_run_again_at_a_higher_price_is_bought_once_on_any_machine` fails with release 0.2.0's programs, and passes now. The case that first showed it now holds, with and without its trigger.

## Checked independently

An independent test of the clients found a second way. Without `--epoch` the set comes from the node, so a rerun after a handover bought the next set's watch. The command now goes on with an earlier set's watch of the same range, if that is unfinished or has its reference or nonce.
`a_watch_that_is_run_again_after_a_handover_is_bought_once` shows it. Without a reference, another machine cannot tell such a rerun from a purchase for the new set, so it [now fails](two-machines-one-key.md).
