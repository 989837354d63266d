# `wallet deposits --wait` could miss a payment under dust that was mined again

## How it showed

Our own test of [an earlier fix](bug-two-untrue-successes-about-deposits.md) failed once on an overloaded machine. The payment was forwarded, and the wallet went on waiting for it. Nothing was lost.

## Cause

The wallet reads the account's list down to a buried deposit that was there at its start. Dust that had one confirmation at the start was undone by a reorg, and mined again above the payment.
The wallet did not look again until that dust was buried, and then took it for the end of the new deposits.

## Fix

Only a deposit that was already buried at the wallet's first look ends its search. The command therefore reads further down a list that was not buried then.

## Tests

`nor_does_it_miss_that_one_if_dust_that_it_had_seen_is_buried_above_it_while_it_is_paused`, in `crates/larkspur/tests/product/deposits.rs`, pauses the wallet to play this by design. It fails without the fix.
