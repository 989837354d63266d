# Bug 10: honest coordinators burnt the reserve on a withdrawal that they then could not pay

## How it showed

Five withdrawals of 5,980 BTC were saved with the market at 800 sat/vB and every signer honest. By the key path they cost 3.8 BTC of a reserve of 10. The network made 429 payouts by
the script, left 0.03 BTC in the reserve, and paid three of the five.

## Cause

A payout gathered UTXOs only when a withdrawal's inputs did not *fit* in one transaction. When they fitted by the key path but were over the budget, the key path had nothing to do. The
coordinator then tried the script, in which the same inputs did not fit, and so it gathered them at eleven times the cost. That used up the budget which the key path was waiting for.

Nothing asked whether the reserve could finish what it began. That was also true of the sweeps that may go below the floor for a waiting withdrawal.

## Fix

Three rules in `tx/payout.rs`, which read only the two chains:

1. Inputs that cost more than one payout may spend are gathered in steps, just as those that do not fit.
2. A step is made only if playing through all the steps, by that spend path and at that fee rate, leaves a quarter of the reserve. Sweeps below the floor must pass the like test.
   The first rule alone is not enough, since it spends the whole reserve during a spike in fees on a withdrawal that the spike has made unaffordable.
3. Each kind of spend path leaves the cheaper kinds a Basalt block to gather in. Before, one hostile device that won every payout could have a withdrawal of 1,900 UTXOs gathered
   by the script for 19 blocks. A payout that neither pays nor hands over is refused during that wait, or a stranger could restart the wait for ever by causing fee outputs.

If the market rises after the first step, the gathering stops where it is. What it has spent is not lost, because the gathered UTXOs stay in the baton.

We also read that a market above `fee_cap` stops payouts and handovers. That is what the cap is for, so the rule stays, but no list of assumptions said so. The threat model and the README now do.

## Cost

A withdrawal whose inputs cost between three quarters of the reserve and all of it now waits for a top-up or a lower market. Without the signers of the key path, each step takes two to
four Basalt blocks where it took one. That includes the emergency leaf.

## Tests

In `cosign/tests/custody/reserve.rs`:

- `a_run_that_uses_up_the_daily_limit_waits_for_it_and_does_not_empty_the_reserve` is the case above.
- `a_withdrawal_that_fits_in_one_transaction_is_paid_if_the_reserve_holds_twice_its_fee`
- `the_reserve_is_not_spent_on_gathering_for_a_withdrawal_that_it_cannot_pay_for` and `nor_is_it_spent_on_sweeping_for_one` guard the second rule.
- `a_hostile_device_cannot_have_every_step_gathered_by_the_script` and `coins_are_gathered_by_the_script_if_no_other_spend_path_is_signed` guard the third.
