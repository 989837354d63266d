# The wait for a deposit reported whichever had the least txid

## How it showed

`a_program_that_waits_once_for_each_deposit_is_told_of_the_smaller_one_first` passed in two whole runs of CI and failed in the third.

## Cause

The wallet kept the payments that it followed in a map by txid, and reported the first that was saved. The test's two payments are credited one Basalt block apart, so usually only the earlier is saved when the wallet looks. On a busy machine one seal covers both, and the txids then decide.

So the test was right, and the wallet was wrong half the time in a case that the test seldom reached.

## Fix

The wallet keeps the payments in the order in which they were mined, and reports the earliest that is saved. It reads the latest first, since a seal between two reads would otherwise show only the later one as saved.

Our first fix sorted the saved ones by `basalt_height`. That is the payment's block only if the node knows it, so it would have left the same fault in a rarer case.

## Test

`of_payments_that_are_saved_at_once_the_wait_reports_the_earliest` has a proxy hold back eight payments until all are saved, so it reaches the case in every run.
