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

In `product/reclaims.rs`, `a_redeposit_leaves_a_payment_whose_forward_would_cost_more_than_the_new_address_allows` fails with release 0.2.0's programs, and passes now. The case that first showed it now holds with its trigger.

Its control reports a bug, although we first wrote here that it passed. The control lowers the market to 50 sat/vB, and expects the wallet to move the payment. But the old address has the same limit as the new one,
so the signers now forward the payment as soon as the market falls. It was `confirming` before the command ran, and nothing was left to move. We kept that, since the API allows a forward until a reclaim is mined, and it saves the owner a fee.

A copy of the case pays an address with a limit of 4,096 sat, which no forward fits in either market. It also demands that the control's new deposit is credited.
This build is right in it with and without the trigger. Release 0.2.0 shows the bug, and passes the control. An independent reading found the copy at least as strict as the original.
