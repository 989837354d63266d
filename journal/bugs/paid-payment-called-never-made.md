# The wallet said that a paid payment would never be made

## How it showed

An independent test of the wallet lost the call of `withdraw all --nonce 0`, changed the balance, and ran the command on a second machine, which was paid. The first machine then said "It was not made and never will be", and advised a new one.

## Cause

The wallet went on with its own unfinished request, and passed the node's final refusal of that request off as the fate of the payment. A plain payment whose nonce had gone to another had the same fault.

## Fix

Every final error first goes through a look for the same payment under another id, in [one place](../one-place-for-a-payments-fate.md). If that has the same nonce, the command goes on with it. If it has a later one, the command fails and names it, without `final`. `status`, `resend`, `reprice` and `cancel` name it too.

## Cost

One more call after a final refusal.

## Tests

In `product/fates.rs`, `withdrawing_all_shows_what_another_machine_made_of_it_under_the_same_nonce` and `a_payment_whose_nonce_went_to_another_is_not_called_unmade_if_another_machine_has_made_it` fail with release 0.2.0's programs, and pass now. The case that first showed it now holds, with and without its trigger.
