# A node that joined late took a forged request

## How it showed

A review of the promises found that we had weakened one for speed: a request with a bad signature is never recorded. If both layers sealed a forgery and paid from it, a node that joined a day later accepted it.

## Cause

A node that caught up [skipped the requests' signatures](../replaying-history.md#which-signatures-may-be-skipped) below an old payout.

## Fix

Every node checks every signature. The code that skipped them is deleted, and the migration drops its table. We added no setting, since a node that used it would break the promise.
The two chains are still read in step, because credits then find their deposits in memory.

## Cost

We did not measure it again. The earlier profile puts it at 0.7 s of CPU for each usual day, on top of 0.9 s, on the threads that check blocks. At 52 µs each, five years of 100,000 requests a day take 2.6 hours of CPU.

The upgrade does not check again the blocks that 0.2.0 took. The audit does.

## Tests

`a_forged_request_is_refused_however_old_a_payout_relies_on_its_block` failed without the fix. It has the cases of the test that demanded the skipping. The test of a waiting download used a batch with a forgery, and now has a sound one.
