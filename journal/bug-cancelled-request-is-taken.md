# A node that was behind took a cancelled request

[The promise check](promise-check.md) saw `submitted` and `nonce_contested` for requests whose cancellations were saved. None was paid.

## Cause

Both answers deny that a saved request has ended this one, and neither took a roll call.

## Fix

The node takes and relays the requests, and then holds one roll call for the whole call. Whatever the sealed chain then rules out is refused. A roll call before taking them would have delayed each payment.
If the roll call fails, a contested request gets `not_ready`, and one that was taken has `may_be_behind`.

## What stays open

That last answer is not the refusal that we promise. A node that hears no device cannot tell whether they are all down, or are sealing beyond a cut. We promise to take requests in the first case,
and to refuse the cancelled one in the second, and it looks like any other. So no node can keep both promises.

We could relay the request and answer `not_ready`. No client would then get an id during a lost quorum, as the released documents say that it does. We did not build that.
The promise has its full wording again, its check is unchanged, and `a_cut_off_node_does_not_take_a_request_whose_cancellation_is_saved` is still expected to fail.

## Cost

The answer waits for a roll call, which it shares with all readers. It gives up after 0.75 s, and not after a read's 3 s, which is longer than the lab's clients wait. We did not measure the effect on throughput.

## Test

`a_node_that_lacks_a_saved_cancellation_neither_vouches_for_the_request_nor_calls_it_contested`.
