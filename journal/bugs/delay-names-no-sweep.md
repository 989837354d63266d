# Bug: a withdrawal was said to await sweeps in a vault with one address

## How it showed

An independent test of payouts filled a vault with small deposits, and raised the market until they were worth less than their inputs. Devices said `awaiting_coins`, for which the runbook says to wait. Only a top-up or a lower market could help.

## Cause

Any lack of inputs was called a wait for sweeps. A device also dropped that cause for a dearer spend path, and then named none.

## Fix

The cause is a wait for sweeps only if the old addresses hold what is missing, in fee outputs and in UTXOs that are not dust. Otherwise it is `reserve_empty`. This costs nothing.

## Tests

We saw `a_withdrawal_whose_coins_the_market_has_outgrown_is_not_said_to_await_sweeps` and `a_device_names_the_reserve_if_those_coins_are_too_small_only_for_the_spend_path_that_is_left` fail without the fix.
The tester's case now passes on real processes, as does its control.
