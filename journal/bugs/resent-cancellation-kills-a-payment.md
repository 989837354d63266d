# A lost cancellation was sent again against another payment

## How it showed

An independent test of the wallet cancelled a payment, and restarted the nodes so that both were lost. A second machine then paid under the same nonce. Running the first command again, `resend`, or a `cancel --wait` that was still running sent the old cancellation, and the second payment was never made.

## Cause

[The earlier fix](cancel-takes-back-another-payment.md) put its check into two commands. But cancellations also leave through `offer`, which sends them ahead of their requests, and that knew only the rivals in its own outbox.

## Fix

The check has moved from `resend` into `offer`, through which every lost cancellation of a nonce is sent.

A cancellation names only a nonce, so a payment that has not reached the wallet's node when it looks can still be hit. References have no such race.

## Cost

Three more calls whenever such a cancellation is sent, and a few more if the node lacks it.

## Tests

`a_lost_cancellation_is_not_sent_against_another_payment_with_its_nonce`, in `crates/larkspur/tests/product/fates.rs`.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
