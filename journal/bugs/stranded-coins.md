# Bug: some coins stay at an old address

## How it showed

Our own threat model listed four exceptions to promise 9, by which no coin is ever stranded. The tests are in `crates/cosign/tests/custody/left_behind.rs`.

## All UTXOs, while the reserve is at its floor: fixed in part

The floor was a quarter of the target, whatever the market. With 2 BTC of a target of 10, none of 298 UTXOs was ever swept at 5 sat/vB, although that costs about 0.001 BTC.

We first capped the floor at the price of ten full blocks, always. That moved them. But it failed three tests which rightly expect a reserve of 1 or 2 BTC to keep its floor, and operators would have had no alarm before the reserve went lower.

The cap now applies once more than the reserve lies two or more sets behind the baton, so operators have an epoch to answer `reserve_floor`. It goes by the price that the payout itself posts, or the first payout of a spike could spend down to a cheap market's floor.
`a_reserve_that_is_ample_for_the_market_pays_for_an_overdue_recycle_whatever_its_target` shows it. We saw its first form, with one handover, fail on the old rule.

The cost is a smaller reserve when a spike does come. At 5 sat/vB, sweeps can take it down to about 1 BTC. A skipped set, or a stranger's large deposit to an old address, brings that on an epoch early.

In a dear market, or with a small reserve, the floor still stops a recycle. Without any floor, [a recycle emptied the reserve](../reserve-floor.md) and stopped all payments. `a_recycle_is_finished_although_the_reserve_is_at_its_floor` is expected to fail.

## Dust over the budget: no fix exists

By promise 47 a swept UTXO arrives whole, so the reserve pays for all of its input. By promise 103 it pays at most 0.03 BTC a recycle for dust. Anyone can send more than that moves, so one of the three promises must give way.
Later recycles move the rest. `a_recycle_moves_more_dust_than_its_budget_pays_for` is expected to fail.

## Connectors: not stranded

A set keeps its 330 sat for as long as it forwards, which is seven epochs. The connector is then swept like any dust, as `the_founders_connector_is_swept_like_any_other_before_its_set_is_safe_to_forget` shows.

## A stuck sweep that costs more to replace than it holds: no longer so

[That limit](../stuck.md#what-is-left) dates from before fee outputs. The dust budget now pays for the replacement, after the next handover.
`a_stuck_sweep_that_costs_more_to_replace_than_it_holds_is_replaced_after_the_next_handover` passed with no change to the code.

## A lower floor for valuable coins, on paper

We worked out two more rules for an overdue recycle, and built neither.

- **Pass the floor for batches that are worth 1,000 times their fee output.** Nearly every batch of a vault of 30,000 BTC is, so that is no floor at all.
- **Pass it if the whole recycle is cheap.** Signers that are away make a sweep up to 17 times as dear. To keep half of the reserve even then, the key path must cost under 1/32 of it. At 50 sat/vB and a margin of 1.8, a UTXO is reckoned at 7,300 sat. A reserve of 2 BTC would then move 850 UTXOs, and 8,000 would need 19 BTC, which is far above the floor. It would help only a small vault.

`an_overdue_recycle_that_the_reserve_could_easily_pay_for_is_finished_below_the_floor` is now the expected failure for the floor. The dust has a passing test of its bound.
