# Bug 6: after the key file was replaced, `cancel` lied and `reprice` paid twice

## How it showed

A withdrawal waited for its fee, and its owner put another key in the place of the key file. `wallet cancel` then said that the withdrawal would never be paid, and it was paid.
`wallet reprice` paid the recipient from the new key, and the old key's withdrawal was paid too.

## Cause

The outbox goes by the key file's name. Both commands took the nonce from the old key's request, and signed with the new key.

## Fix

Both refuse a request whose account is not the key file's, and name that account. `resend` signs nothing, so it still works.

## Cost

None.

## Tests

`a_withdrawal_that_the_wallet_calls_cancelled_…` and `repricing_does_not_pay_a_second_time_…` in `product/reruns.rs` failed before the fix.

## Checked independently

The code was read for other ways to sign with another account's nonce, and none was found. `resend` signs nothing, and the names of a command's files cover the account.
