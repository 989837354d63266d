# Bug: a recovery counted top-ups that no fee output would move

## How it showed

[An independent check of bug 43](43-overtaken-top-up.md#the-repair-checked-independently) suspected it from reading, and two tests then reproduced it. Several top-ups lay at an old address, and only the script was left to sweep them.
The recovery asked for no more money. The operators accepted the loss, the vault stayed short, and no withdrawal was paid. No money was at risk, since no payout is signed for a user while the vault is short.

## Cause

A recovery counted every top-up at an address if one of them could be moved. A short vault sends an address at most four fee outputs, and each was for one UTXO by the script.

## Fix

- While the vault may still fetch from an address, its fee output pays for all the top-ups there, up to one batch of 98 and within the same budget. A recovery counts no more than that batch.
- After the fourth, a recovery counts only as many top-ups as the waiting fee outputs move by the script.

## Cost

A fetch's fee output grows with the number of top-ups, so stolen keys that give many can burn more. The bound is the same: four payouts, each with at most a twentieth of the top-ups in fee outputs.
After the fourth fetch, operators may be asked for money that a sweep by the key path then brings after all. It stays in the reserve. No format changed.

The count is still a forecast. It assumes that the price does not outgrow the last fee output, and that the operators paid a new reserve as well as the deficit, as the runbook says. Half of that reserve must cover the fee output.

## Tests

`a_recovery_counts_only_as_many_top_ups_as_the_waiting_fee_output_pays_for` and `a_fetch_pays_for_all_the_top_ups_at_its_address` are in `crates/cosign/tests/custody/recovery.rs`. Both fail without the fix.

## Checked independently

On real processes, a top-up was paid in sixteen shares, and a handover without fee outputs overtook it. In both runs one fetch of 18,001 sat funded one sweep of all sixteen, every withdrawal was paid, and the audit passed.
Those sweeps took the key path. The count after the fourth fetch was checked only by reading and by its tests.
