# The wait for an amount succeeded on somebody else's deposit

## How it showed

An independent test waited for 0.05 BTC, which nobody paid. A payment of 0.06 BTC to a customer's address ended the wait with success. `deposit --wait` accepted half the amount.

## Cause

Any deposit of the account counted if it was large enough.

## Fix

Only a payment of exactly the amount, to the account's own address, counts. The wallet names the others as it passes over them.
We did not demand the txid, which the payee often does not have. Whoever pays the exact amount to the right address has made the payment.

## Cost

If the sender takes its fee out of the amount, the wait goes on, and names that payment's txid.

## Tests

`the_wait_for_a_named_amount_outlasts_a_larger_payment_and_one_to_a_customer`.
