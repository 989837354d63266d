# Bug: ordinary deposits switched off the sweeps that a withdrawal waited for

## How it showed

An independent test of payouts left the reserve at its floor, with 1,000 UTXOs at the old address, and withdrew 900 of them. With four small deposits in each block the withdrawal was unpaid after 40 blocks. Without them it took three.

## Cause

Fee outputs went below the floor only if the ordinary plan was empty. The deposits' fees bought one tiny ordinary output every second block, which moved seven UTXOs. The same test was in front of a top-up's fee output.

We found three more faults of the same order. The first was the tester's lead, and a second tester showed it on real processes. That case passes too.

- A withdrawal whose many small UTXOs at the baton's address cost too much never had one large UTXO swept for it.
- Fee outputs that nobody waited for could take the coins that would have paid the next withdrawal. If the old signers were gone, it was never paid.
- They could also take the reserve that gathering needed.

## Fix

A payout has [one order of choices](../planner-order.md).

## Cost

While a withdrawal waits and the reserve is small, the rest of a recycle gets less, and takes more rounds. Signers of different builds [can disagree](../planner-order.md#signers-that-upgrade-at-different-times) on such a payout.

## Tests

These are in `crates/cosign/tests/custody/queue_first.rs`, and we saw each fail without the fix.

- `if_half_of_the_reserve_can_pay_for_some_series_of_payouts_and_sweeps_the_withdrawal_is_paid`
- `small_income_does_not_slow_the_sweeps_that_a_withdrawal_waits_for`
- `one_large_coin_is_swept_if_the_many_small_ones_at_home_cost_too_much`
- `fee_outputs_that_nobody_waits_for_do_not_take_the_next_withdrawals_coins`
- `sweeps_that_nobody_waits_for_leave_what_gathering_will_cost`

`small_income_does_not_keep_a_top_up_waiting_behind_another_address` passed before too, since the other address rested every second block.

The tester's case now passes on real processes, with and without the deposits.
