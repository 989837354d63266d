# Bug: a timely deposit was never forwarded while the reserve was under its floor

## How it showed

An independent test of the core paid 1 BTC to an address well within its `good_for_seconds`, just after a handover. The reserve was 1 BTC, and its target 10. The payment was never forwarded, no device named a cause, and its owner had to reclaim it.

## Cause

A forward to an old address needs a sweep, and no such sweep was funded below the floor. So that a deposit would not be stuck where it could be neither swept nor reclaimed, [coordinators left it alone](../forwards.md#what-a-review-found). They did the same while the
daily limit for sweeps was used up. A deposit with a memo at an old address was not credited either.

## Fix

- Sweeps take an address's deposits ahead of its other UTXOs, and a payout funds that sweep below the floor, from a tenth of the reserve. [The policy](../../docs/signing-policy.md) has the rule.
- Coordinators ask only whether that tenth is enough. The daily limit refills, so it is no reason to hold a forward.
- If the reserve is too small even for that, the deposit's delay says so.

Deposits go first for only a quarter of a batch, or a stranger's small ones could displace the UTXOs that a withdrawal waits for. A second, lower floor would have moved the bug and not ended it. Letting the deposit pay for its sweep
was [tried before](../fee-limit.md), and let devices burn it.

## Cost

The floor is no longer firm against deposits. Each block with a late deposit can cost the reserve a payout and a sweep, less the deposit's fee. By our arithmetic, a stranger who keeps that up can wear the reserve down to
about 5,000 vB at the market fee rate, where these fee outputs end and plain payouts still go on.

Under about 57,000 vB, a payment to an earlier set still waits for a top-up, and must be reclaimed if none comes in time. `reserve_low` is raised at seven times that. The order of a sweep's UTXOs changed, which needs no new version beside peer protocol 6.

## Tests

These are in `crates/cosign/tests/custody/queue_first.rs`. We saw the first three fail with the old rule for forwards and without the new fee outputs.

- `deposits_to_the_last_set_are_credited_while_the_reserve_is_under_its_floor`
- `a_deposit_is_forwarded_while_the_daily_limit_for_sweeps_is_used_up`
- `a_deposit_that_the_reserve_could_not_sweep_stays_reclaimable_and_a_device_says_why`
- `a_strangers_late_deposits_neither_use_up_the_reserve_nor_hold_up_a_withdrawals_sweeps` guards the bounds.

The tester's case now passes on real processes, as does its control.

## Checked independently

In one run on real processes, under the floor, with two signers down and a rising market, all 18 late deposits that were mined were saved, and the audit passed.
The tester left a lead from reading: a deposit that is forwarded just before its address loses its connector gets no fee output below the floor.

## The rest of it

A payment no longer waits for a top-up, however small the reserve is. It goes by a [joint forward](../joint-forwards-outside-halts.md), so the delay that named the reserve is gone, and the third test above has a new name.
