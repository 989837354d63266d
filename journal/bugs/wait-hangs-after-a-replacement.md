# `wallet deposits --wait` never ended after a replacement

## How it showed

In an independent test of deposits, a reorg of one block undid the payment, and its sender raised the fee. The deposit was saved under the new txid, and the wallet went on asking for the old one.

## Cause

Once the search had chosen a transaction, it never ran again.

## Fix

The wallet goes back to the search when a transaction that it chose itself is no longer mined. A txid that the owner has named is still followed alone.

## Cost

None.

## Tests

In `product/waits.rs`, `the_wait_goes_back_to_the_search_if_the_payment_that_it_follows_is_replaced` fails with release 0.2.0's programs, and passes now. The case that first showed it now holds, with and without its trigger.
