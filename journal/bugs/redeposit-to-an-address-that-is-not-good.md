# A redeposit paid an address that was good for no time

## How it showed

An independent test of the clients suspected it from reading. We reproduced it on real processes, with a proxy that set `good_for_seconds` to 0. `wallet redeposit` moved the payment and succeeded.

## Cause

`wallet deposit` warns of such an address, but `redeposit` never read the field. The payment might not be forwarded, and could not be reclaimed for another 1,008 blocks.

## Fix

The command leaves the payment and fails, as it does when the new address's fee limit is too low.

## Cost

Nothing can be redeposited while seals have stopped, or the chain's time lags by days. `wallet reclaim` still works.

## Tests

We saw `a_redeposit_leaves_a_payment_while_the_new_address_is_good_for_no_time` fail without the fix.
