# A second, equal payment was dropped with exit code 0

## How it showed

In an independent test of the wallet, a withdrawal without a reference was held, went through by itself, and was shown as paid. The same command for a new payment then succeeded with the old request.

## Cause

A command whose request waits stays unfinished, and an unfinished command went on with its request whatever the owner had been shown since. With both `--account` and the key, nothing was ever noted as shown.

## Fix

If the last run succeeded and its request has since been shown as saved, the command makes a new payment, as its help says. If that run failed or was interrupted, the owner may mean either, so it fails and names the request until the owner gives `--reference` or `--nonce`. Failing only once would let a script that retries pay twice. Release 0.2.0 did not note which of the two happened, so its commands count as interrupted.

## Cost

A rerun of an interrupted command now fails if `status` or `resend` has shown its request as saved in between.

## Tests

In `product/fates.rs`, `a_second_payment_is_made_once_the_first_which_was_held_up_has_been_shown_as_saved` and `a_run_that_may_be_a_retry_or_a_second_payment_fails_and_names_the_first` fail with release 0.2.0's programs, and pass now. The case that first showed it now holds, with and without its trigger.
