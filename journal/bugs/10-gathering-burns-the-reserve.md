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
four Basalt blocks where it took one. The emergency leaf does not wait.

## Tests

In `cosign/tests/custody/reserve.rs`:

- `a_run_that_uses_up_the_daily_limit_waits_for_it_and_does_not_empty_the_reserve` is the case above.
- `a_withdrawal_that_fits_in_one_transaction_is_paid_if_the_reserve_holds_twice_its_fee`
- `the_reserve_is_not_spent_on_gathering_for_a_withdrawal_that_it_cannot_pay_for` and `nor_is_it_spent_on_sweeping_for_one` guard the second rule.
- `a_hostile_device_cannot_have_every_step_gathered_by_the_script` and `coins_are_gathered_by_the_script_if_no_other_spend_path_is_signed` guard the third.

## Checked independently

Five attacks worked. Each is fixed, and has a test in `reserve.rs` that failed before.

- **A stranger could hold the queue while one device was away.** The wait of rule 3 applied only to a spend path that could afford to gather. The script could not, so it was free to make the
  fee outputs for the stranger's late deposits in every block, and the one-key leaf never had its turn. The wait now applies whenever the baton's address holds enough for the withdrawal
  (`a_stranger_who_causes_fee_outputs_does_not_keep_a_one_key_leaf_from_gathering`). During that wait a top-up's fee output waits too, for at most three blocks.
- **Five devices could shut the emergency leaf.** They stopped sealing, and had a payout that relied on the last seal mined in every block. The emergency leaf no longer waits
  (`payouts_from_an_old_seal_do_not_keep_the_emergency_leaf_from_gathering`). Past a deadline, a hostile device can therefore force the gathering onto that leaf, within rule 2.
- **Sweeps below the floor were priced by the key path although its signers were away,** and took nearly three quarters of the reserve in 30 blocks with nothing paid. They are now priced by the payout's
  own spend path (`the_reserve_is_not_spent_on_sweeps_that_it_could_finish_only_by_the_key_path`).
- **Their price left out the inputs at the baton's address** (`nor_on_sweeps_after_which_it_could_not_pay_for_the_other_inputs`). It is still an estimate, since the old set may need another spend path.
- **Nothing named the reserve when it was too small only for the spend path that was left.** A device now reports that
  (`a_device_says_so_if_the_reserve_could_pay_only_by_a_spend_path_whose_signers_are_away`). Other nodes do not know who is away, and go on saying that they await signatures or coins.

We read how the rules meet a short vault's payout, a skipped set's connector and the baton that stays for an overdue withdrawal, and found nothing to reproduce.

A second check read these five changes and found nothing to reproduce. It ran no new case.
