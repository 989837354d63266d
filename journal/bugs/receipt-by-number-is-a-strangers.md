# `wallet receipt NUMBER` wrote a stranger's receipt

## How it showed

An independent test of the wallet gave a nonce where the number in the queue belongs, and got another account's receipt with exit code 0.

## Cause

Only `status` checked whose a numbered withdrawal is.

## Fix

The check is now part of the lookup that both use.

## Cost

None.

## Tests

In `product/slips.rs`, `a_number_in_the_queue_does_not_get_a_strangers_receipt` fails with release 0.2.0's programs, and passes now. The case that first showed it now holds, with and without its trigger.
