# An upgraded node did not know what an early deposit had paid

## How it showed

It was left over from [the same bug at a wiped node](wiped-node-lacks-what-a-deposit-paid.md), and had a test that was expected to fail.

## Cause

Release 0.2.0 stored no `paid` for a deposit with a memo that was mined ahead of the handover to its address. We had looked only for a way to get that block's deposit fee, which the store lacks.

## Fix

The memo says the same, and a trace already finds a transaction by its txid. An answer that meets such a row now asks for a trace, and is `not_ready` until the row is filled in.
A second set of books would have given the fee too, but it reads Basalt from genesis, and the account's feed would have waited for all of that.

## Cost

The node reads the blocks from the handover back to the deposit once.

## Test

`the_upgrade_fills_in_what_a_deposit_paid_ahead_of_the_handover_to_its_address` now passes unchanged.
