# Genesis accepted payouts that Basalt does not relay

## How it showed

An independent tester found it on real processes. A founder set `max_tx_size = 400000`, which is Bitcoin Core's limit in weight units and not in vB. The network paid until more than about 2,300 withdrawals waited at once.
Basalt then refused every payout as too large, the queue only grew, and no alarm was raised. The setting cannot be changed.

## Cause

[Bug 16's fix](16-settings-that-freeze.md) checked the settings against each other. Three of them are no choice at all: they describe Basalt's rules, and nothing compared them with those.

## Fix

`larkspur genesis` and the nodes refuse a `max_tx_size` above 100,000 vB. They also refuse a `max_cluster_size` under 101,000 vB, at which signers would not pay for evicting the largest pin, and a `replacement_rate` under Basalt's.
Those two were found by reading, and their harm was not reproduced.

## Cost

A network on a Basalt with other limits needs `testing = true`, so a scenario with `basalt_limits` above 1 cannot run on `larkspurd`.

## Tests

`founders_and_nodes_refuse_a_network_that_could_fork_or_freeze`, in `crates/larkspur/tests/product/operator.rs`, has a new case for each setting. It failed before the fix.

## Checked independently

On real processes, `larkspur genesis` and a node both refused each of the three settings at one past its bound, and a network at exactly the bounds saved withdrawals. `max_cluster_size` and `replacement_rate` have no upper bound.
With a `replacement_rate` of 10,000 times Basalt's, withdrawals waited for the pending payout to be mined, and were then paid. Sweeps under that rate were not tried, nor was a network with a very large `max_cluster_size`. Both did harm, and [are now refused](genesis-overstates-basalt.md).
