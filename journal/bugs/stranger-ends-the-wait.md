# A stranger's payment ended `deposits --wait`

An independent test of the clients paid an account 10,000 sat while its owner waited for a deposit. The command reported that payment, and ended.

## Cause

The wallet followed the first payment that it saw, and never looked at the list again. `deposit AMOUNT --wait` did not use its amount.

## Fix

Once a payment has stopped, the wallet looks for a larger one that is new or on its way. It reports the largest. With an amount, it passes over payments of less than half of that, which leaves room for a sender's fee.

That left a stranger's payment that is the larger. We made the wallet also follow the smaller payments that were mined by then, unless they were late, and report them all. Its test passed.
But an independent attack ran the command once for each deposit, as a script for 0.2.0 may. The first run took both of two deposits, and the second never ended. A run that outlasts the smaller payment hides it from the next, so we undid that.
The command now only names the other payments on standard error.

A second attack paid the smaller deposit first. The first run reported only the larger, and the second never ended. Those are the very payments of a stranger and the owner, so the chain cannot tell the two cases apart.
But a program reads one txid from each run, while a person sees every payment that is named. With `--json`, the wait therefore ends on the first payment of 32,768 sat or more, as in 0.2.0. A script that reads the text is still told only of the larger.
`a_program_that_waits_once_for_each_deposit_is_told_of_the_smaller_one_first` failed without that.

## What no fix can do

Given neither a txid nor an amount, the command ends on a payment that is saved or lost before any larger one is mined. The wallet then sees exactly what it would see if the owner had made that payment, and in that case it must end. What it reports is true of the txid that it names.
We looked for another way once more. Waiting a fixed time longer only moves the moment at which the owner's payment is too late. Demanding a txid breaks promise 90. An address of its own for each wait would not help `deposits --wait`, which gives out none.

## Tests

`the_wait_outlasts_a_strangers_payment_that_is_credited` was expected to fail, and now passes. `the_wait_for_a_named_amount_outlasts_a_strangers_payment_that_is_saved` is new.
`a_strangers_smaller_payment_that_is_late_does_not_prolong_the_wait` checks the naming, and failed without it. `the_wait_outlasts_a_strangers_payment_that_is_the_larger` and `the_wait_outlasts_a_strangers_payment_that_is_saved_first` are expected to fail.
