# An outbid watch held up its account, and a sponsor

## How it showed

An independent test of deposits had two accounts buy 600,000 addresses for one block. The second purchase could never be recorded, and kept its nonce. A sponsor whose purchases crossed a step of the price piled thousands of requests behind one, and bought nothing more.

## Cause

A watch's fee is fixed by its signature, and the price only rises. The mempool kept it all the same, as it does a withdrawal whose fee may fall again, so `next_nonce` pointed past it.

## Fix

The mempool drops such a watch when the tip moves, as it does a stale vote. The next request takes its nonce. The wallet already signed a rerun under that nonce, but other clients and the sponsor did not.

The sponsor now counts only the highest fee under each nonce against its budget. Otherwise purchases that were dropped would have used it up.

## Cost

Requests that were already waiting behind the watch still wait, until its nonce is used.

## Test

`a_watch_that_was_outbid_can_be_bought_again_at_the_new_price`. No test of the project takes a sponsor across a step of the price, since each node would first derive a million addresses.

The script that showed the sponsor's bug founds four devices with thresholds of 3 and 2, which `genesis` [now refuses](emergency-minority.md). That refusal cannot be narrower: a roll call needs only the emergency threshold, so each half of a split passes one whenever that is no majority.
A copy of the script that adds only `emergency_minority = true` to its plan shows the bug before this fix, and passes after it.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
