# `wallet redeposit` moved a payment that could not be forwarded

## How it showed

In an independent test of deposits at 150 sat/vB, the command spent 21,300 sat and succeeded. The new deposit was at once above its address's fee limit, and locked for another 1,008 blocks.

## Cause

The wallet compared the forward's fee with the amount, and not with the new address's limit.

## Fix

It compares it with both. Such a payment counts as left behind, so the command fails.

## Cost

None.

## Tests

In `product/reclaims.rs`, `a_redeposit_leaves_a_payment_whose_forward_would_cost_more_than_the_new_address_allows` fails with release 0.2.0's programs, and passes now. The case that first showed it now holds, with and without its trigger.
