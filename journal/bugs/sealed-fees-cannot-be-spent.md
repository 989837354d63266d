# Sealed fees could not end an empty reserve

## How it showed

In an independent test, users paid 440,000 sat in sealed fees to a reserve of 10,320. The market rose to 60 sat/vB, and the next withdrawal waited as `reserve_empty`.

## Cause

Only a payout tells the books of users' fees, and its budget came from the books as they stood before it.

## Fix

Under [version 4](../fourth-rules.md) a payout's fee may take half of the reserve together with the other requests' fees that its own commitment books. At first those depended on how far it paid, since fees behind an unpaid withdrawal were not earned yet.

Fee outputs keep the old bound, which the books check. If they are what is lacking, a payout that pays nobody may book the fees first, provided that this doubles the reserve.

**Cost.** At most that one small payout. The books and the judges always allowed a payout all the fees that it books, so no bound on waste has risen. `/v1/vault` still shows the fees only once they are booked.

## Fees behind an unpaid withdrawal

An independent test of the fix pointed out that fees from after a withdrawal could not pay for the sweep that it needs. Only the payout that paid it could book them.

We had thought that a cure needed a second figure in the commitment. It does not. Under version 4 the one figure is what it would be if the next 1,024 withdrawals were paid, less those withdrawals' own fees. That never falls from one payout to the next, also across the amendment. The audit shares the function, and the oracle has its own.

Without the bound of 1,024, every plan would read the whole of a long queue. With it, a commitment reads at most that many more rows, and only while it leaves a queue. We did not time that. Fees from behind a longer queue still wait, which at the usual load means those that are paid over an hour and a half after the stop.

The budget no longer depends on the length of the run, so the table for that went.

What stays open is [a baton that is too small for any payout](drained-baton.md#looked-at-again).

## Tests

`a_payout_may_spend_the_sealed_fees_that_it_books`, `fees_that_are_paid_while_a_withdrawal_waits_end_its_wait`, `fees_that_are_paid_while_a_withdrawal_waits_for_a_sweep_end_its_wait` and `the_other_fees_behind_them_are_booked_in_full`.
`the_fees_of_withdrawals_that_stay_unpaid_are_not_spent` guards the bound, and passes without the fix. It replaces a test which demanded that no fee from behind such a withdrawal be spent.
