# Bug 16: genesis accepted limits under which nothing is ever paid

## How it showed

A founder who wrote `daily_fee_limit = 5`, meaning BTC, got a network that saved withdrawals and never paid one. The limit cannot be changed. An emergency delay of 1 was accepted too, under which every set
begins with the reduced thresholds.

## Cause

Genesis checked that its numbers could be computed with, and not that a payout fits within them.

## Fix

`cosign::check_settings` derives a lower bound for each such setting. A small payout by the script must fit in `max_tx_size`, and in half of `daily_fee_limit` at `fee_cap`. A full one must fit in `max_cluster_size`.
The deadline must come after the next election, and `fee_cap` must be at least `opening_price`. `larkspur genesis` and the nodes refuse a network that falls short, and name the setting and its least value.

A node with `testing = true` skips this check, because scenarios use short deadlines and small limits to reach those states in minutes. `larkspurd` refuses that setting.

## Cost

With the default `fee_cap` and seats, the daily fee limit must be at least 0.05 BTC, and the emergency delay at least 151 blocks.

## Tests

`founders_and_nodes_refuse_a_network_that_could_fork_or_freeze` in `crates/larkspur/tests/product/operator.rs`, and `a_daily_fee_limit_of_five_is_refused_or_lets_a_withdrawal_be_paid` in the simulation.

## Checked independently

The first fix **missed one slip of units**. The documents speak of a `fee_cap` of 1,000 sat/vB, but the setting is per 1,000 vB. `fee_cap = 1000` was accepted, which stops all payouts at any market above 1 sat/vB.
It must now be at least `opening_price`. In the simulation, networks with the least daily fee limit, and with epochs of 1 and of 4 blocks, paid all their withdrawals.
