# Sealed fees could not end an empty reserve

## How it showed

In an independent test, users paid 440,000 sat in sealed fees to a reserve of 10,320. The market rose to 60 sat/vB, and the next withdrawal waited as `reserve_empty`.

## Cause

Only a payout tells the books of users' fees, and its budget came from the books as they stood before it.

## Fix

Under [version 4](../fourth-rules.md) a payout's fee may take half of the reserve together with the other requests' fees that its own commitment books. Those depend on how far it pays, since fees behind an unpaid withdrawal are not earned yet. So the budget is worked out for each length of the run.

Fee outputs keep the old bound, which the books check. If they are what is lacking, a payout that pays nobody may book the fees first, provided that this doubles the reserve.

**Cost.** At most that one small payout. The books and the judges always allowed a payout all the fees that it books, so no bound on waste has risen. `/v1/vault` still shows the fees only once they are booked.

## Still open

An independent test of the fix pointed out that fees from after a withdrawal cannot pay for the sweep that it needs. Only the payout that pays it can book them. A cure needs a commitment that states those fees apart from the unpaid withdrawals' own, which every judge recomputes.
The status asks for a top-up, which ends the wait. `fees_that_are_paid_while_a_withdrawal_waits_for_a_sweep_end_its_wait` is expected to fail.

## Tests

`a_payout_may_spend_the_sealed_fees_that_it_books` and `fees_that_are_paid_while_a_withdrawal_waits_end_its_wait`. `fees_behind_a_withdrawal_that_stays_unpaid_are_not_spent` guards the bound, and passes without the fix.
