# `wallet cancel` took back another payment

## How it showed

An independent test of the wallet lost the call of one payment, and a second then took its nonce. The `cancel` that the first one's error had advised succeeded, and killed the second without a word.

## Cause

A cancellation names a nonce or a reference, and the wallet did not ask what else had it. `cancel --reference` freed a nonce in the same way, and `resend`, `reprice` and a rerun could displace a held request.

## Fix

Each of them first asks for the request's rivals, at the node and in the outbox ([one place](../one-place-for-a-payments-fate.md)), and fails with the rival's id. `cancel --reference` leaves a nonce that another request is using. The same wallet no longer gives that nonce out.

## Cost

Two or three more calls.

## Tests

In `product/fates.rs`, `a_request_that_never_arrived_is_neither_cancelled_nor_sent_at_the_cost_of_another_machines` and `paying_or_cancelling_a_reference_spares_another_payment_that_has_taken_its_nonce` fail with release 0.2.0's programs, and pass now. The case that first showed it now holds, with and without its trigger.
