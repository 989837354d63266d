# `submit` skipped checks that `pay` makes

## How it showed

An independent test of the wallet compared the two commands on the same lists. `submit` succeeded in three cases where `pay` did the right thing:

- The fees of 1,000 rows took the money of a held payment.
- A row that had once been signed with a nonce was sent under that nonce, and displaced another machine's held payment.
- Such a row stayed held at its old fee, although the file offered more.

## Cause

`submit` summed only the amounts. The check for displacing stood in `plan`, which `submit` does not call.

## Fix

Both commands price rows with one function, and the check has moved into `survey`, which both call. A file cannot raise the fee of a request with a nonce, so `submit` refuses and names `reprice`. We did not send the file's named request in its place, because that would escape a cancellation of the nonce.

## Cost

`submit` asks for a quote for each length of script, and for the account of each transfer's recipient.

## Tests

In `crates/larkspur/tests/product/fates.rs`: `a_signed_file_is_refused_if_only_its_fees_would_take_a_held_payments_money`, `paying_or_cancelling_a_reference_spares_another_payment_that_has_taken_its_nonce` and `a_signed_file_that_cannot_raise_the_fee_of_its_held_row_says_so`.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
