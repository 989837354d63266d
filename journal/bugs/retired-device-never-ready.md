# A device that was wiped just before it left office never became ready

## How it showed

Simulation seed 1005136 failed at 14e5a71a. A device was wiped, and rejoined a moment before its successor took office. It still said `catching_up` when the calm ended. Nothing was paid or answered wrongly.

## Cause

A wiped device [is not ready](wiped-device-ready-in-an-emergency.md) until the other devices have ended the rounds that it may have voted in. It stopped asking them when it left office, but went on waiting.

## Fix

Only a device in office waits. A retired one casts no vote and gives no word, so it needs no locks.

## Cost

None.

## Tests

`a_device_that_is_wiped_just_before_its_successor_takes_office_becomes_ready`, in `testing/sim/tests/network/replacing.rs`, fails without the fix. The seed now passes.

## Checked independently

This was checked only by reading, and no fault was found in it. One like it may remain. A device that leaves office also stops reviewing [a seal that it suspects](old-disks-deny-an-emergency-payouts-seal.md),
so if it learns of that seal and of its retirement at once, it may sign nothing in a later emergency until it is restarted. It was later [staged and fixed](old-disks-miss-a-late-payout.md#fix).
