# A stranger's payment ended `deposits --wait`

An independent test of the clients paid an account 10,000 sat while its owner waited for a deposit. The command reported that payment, and ended.

## Cause

The wallet followed the first payment that it saw, and never looked at the list again. `deposit AMOUNT --wait` did not use its amount.

## Fix

Once a payment has stopped, the wallet looks for a larger one that is new or on its way. It reports the largest. With an amount, it passes over payments of less than half of that, which leaves room for a sender's fee.

That left a stranger's payment that is the larger. Waiting for every payment would let a stranger keep the command running cheaply, so the wallet reads the list once more, when the largest has stopped.
It follows the 20 largest payments on it, and gives one up as soon as it is late or held up. Those that are saved join the report, and the others are named on standard error.

## Cost

The command can take one deposit's time longer. Its `deposits` can now be of several transactions, of which `txid` names the largest.

## What no fix can do

Given neither a txid nor an amount, the command ends on a payment that is saved or lost before any other is mined. The wallet then sees exactly what it would see if the owner had made that payment, and in that case it must end. What it reports is true of the txid that it names.

## Tests

`the_wait_outlasts_a_strangers_payment_that_is_credited` was expected to fail, and now passes. `the_wait_for_a_named_amount_outlasts_a_strangers_payment_that_is_saved` is new.
`the_wait_outlasts_a_strangers_payment_that_is_the_larger` and `a_strangers_smaller_payment_that_is_late_does_not_prolong_the_wait` failed before the second fix. `the_wait_outlasts_a_strangers_payment_that_is_saved_first` is expected to fail.
