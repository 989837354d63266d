# Bug 12: the wallet showed another account's deposit as the user's own

## How it showed

A cheat paid its own deposit address, and handed the user the txid. `wallet deposits TXID --wait` printed "saved, and can no longer be undone" above the user's balance, and succeeded.

## Cause

The wallet showed every deposit of a transaction unless one was the user's, and never printed an account.

## Fix

It shows only the key's own deposits, with or without `--wait`, and fails if the transaction pays only others. A payment that names no account is still shown,
so that its sender learns that it is lost. With `--wait` it succeeds only if each deposit is saved.

## Cost

`wallet deposits TXID` now needs the key file. The API and the dashboard still show anyone's deposits, with their accounts.

## Tests

`the_wallet_does_not_show_a_deposit_to_another_account_as_its_own` in `product/deposits.rs` failed before the fix.

## Checked independently

The code was read for another account's deposit in `deposits`, `announce` and `deposit --memo`, with and without `--wait`. All of them pass through the one filter, and no fault was found.
