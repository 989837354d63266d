# A hostile last approver can shorten an amendment's notice

## How it showed

An independent test of [the fix for a late start](late-start-halves-the-notice.md) suspected it, and we showed it in the simulation. New fee settings lacked one device's approval. After an outage of 120 s that device sent it, and the delay was counted from 65 s before that moment.

## Cause

The delay is counted in slots from the block that completes the approvals. Honest nodes sign none while the chain's time lags, but those that they gave earlier stay valid until the next election.
Slots then come at double speed, so the notice is short by the lag, and by half at most. By reading, a change of device is the same. New rules wait only for a height.

## Why we first left it open

We built no fix then. Each of these changes the rules of consensus or does not help.

| Option | Why not |
|---|---|
| Honest producers leave approvals out while they lag. | A hostile member mines its own block. |
| A block with an approval is invalid while it lags. | A node that checks it later cannot tell when it was made. |
| Signers refuse to seal such a block. | One block would then stop all seals. |
| The delay also counts Basalt's blocks. | This should work if a header's Basalt height cannot be held back too. It needs a new version of the rules. |

All the other approvals are public before the outage begins, so the proposal itself is known for the whole week.

## Fix

We built the first option after all, since it stops every approver that does not mine, and [the last is not sound either](../delays-in-a-lag.md).

`a_device_that_saves_the_last_approval_for_a_lag_does_not_shorten_the_notice` was expected to fail, and passes as it stood. `nor_does_a_miner_that_records_that_approval_itself` keeps the rest as an expected failure.
