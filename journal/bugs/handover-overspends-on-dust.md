# Bug: a handover that paid a large withdrawal overspent the dust budget

## How it showed

In an independent test of payouts, one recycle paid 0.0558 BTC to sweep dust, against a budget of 0.03 BTC. Its handover had spent 950 UTXOs on a withdrawal.

## Cause

Fee outputs were planned for all the UTXOs of the address, before the handover took its inputs. Those that were left over were dropped by counting the UTXOs that remained, dust included. So outputs that were never charged to the dust budget stayed, and swept dust.

## Fix

If the address has dust, the fee outputs are planned again without the UTXOs that the handover spends. The second plan holds no more than the first, so the inputs still pay for it.
Planning again in every handover would be simpler, but would change the amounts of nearly all, and [signers of two builds](../planner-order.md#signers-that-upgrade-at-different-times) would refuse each other's.

## Cost

Such a handover is planned twice, and differs between builds.

## Tests

We saw `fee_outputs_for_coins_that_a_handover_spends_do_not_sweep_dust_beyond_its_budget` burn 0.079 BTC without the fix. The tester's case now passes on real processes, as does its control.
