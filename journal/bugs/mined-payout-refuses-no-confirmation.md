# A mined payout did not refuse a confirmation

## How it showed

An independent test of the signers restored old disks and mined a payout that they lacked. `confirm-disk` succeeded and stayed armed, and the devices became warm when a node with the seal returned. With the payout only in the mempool, it was refused. No data was shown to be lost.

In the same state, `GET /v1/operator/rejoining` did not say that an override had been dropped.

## Cause

A true disk may only be behind its peers, so the device waited to catch up before it refused. But a mined payout whose block it lacks is itself a reason to count as behind. The route said nothing unless the device was waiting for others.

## Fix

The device also refuses once it has waited as long as for an override, if no known peer shows a later seal. The route shows an order's fate in every state.

## Cost

A true disk that lacks a mined payout's seal is refused while the peers with that seal are down. Its operator must confirm it again later.

## Tests

`a_confirmation_that_a_mined_payout_contradicts_is_refused_although_the_device_never_catches_up`, in `testing/sim/tests/network/overriding.rs`.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
