# The wallet's wait ended on an old deposit that lacked its sighting

## How it showed

An independent attack on [the new rules](../whose-deposit.md) found it on real processes. The account had a saved deposit whose customer 0.2.0 had lost. `wallet deposits --wait` succeeded at once, although nothing had been paid. Those rules had caused it.

## Cause

The wallet took any deposit in the vault that was not final to be on its way, and then stopped following it because it was `saved`. The two had meant the same before.

## Fix

Both places now go by the state. It costs nothing.

## Tests

`the_wallet_does_not_take_an_old_deposit_for_the_awaited_one_because_it_lacks_its_sighting` is in `crates/larkspur/tests/product/deposits.rs`.

It fails without the fix. Our first version did not, because dust hid the old deposit from the wallet. The first case now passes on real processes.
