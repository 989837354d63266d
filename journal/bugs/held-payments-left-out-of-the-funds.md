# The wallet spent money that a held withdrawal needed

## How it showed

In an independent test of the wallet, an account of 100 BTC had a withdrawal of 60 held for its fee. A list of 60 more was paid, and the first could then not be.

## Cause

The wallet used the node's `available`, which leaves held requests out. With `--nonce` it ignored all waiting requests.

## Fix

One function gives the funds for single payments, `withdraw all` and lists. It subtracts the held requests at the node and the lost ones in the outbox, except those that the command itself pays ([one place](../one-place-for-a-payments-fate.md)).

## Cost

A new payment reads the account's waiting requests, 200 to a call.

## Tests

In `product/fates.rs`, `a_request_that_is_held_up_or_forgotten_keeps_its_money` fails with release 0.2.0's programs, and passes now. The case that first showed it now holds, with and without its trigger.
