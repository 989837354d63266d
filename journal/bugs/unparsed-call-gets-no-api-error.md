# A call that could not be parsed got no error in the API's format

## How it showed

An independent test sent 20 kB of cookies, and got a 431 with no body and no `Larkspur-Seen`. A long URL, over 100 headers, a space in the URL and a bad `Content-Length` did the like.

## Cause

Hyper answers a call that it cannot parse by itself, and has no setting to change that.

## Fix

We considered giving hyper a higher limit and checking the size in the node. That only moves the bug to the new limit, raises each connection's memory, and does nothing for malformed calls.

Instead the socket drops whatever hyper writes between two calls, which can only be such an answer. The listener then sends a stand-in call through the router, so that the refusal is rate-limited and has the usual headers. It reads what the client still sends before it closes, since a reset could destroy the answer.

## Cost

The status is now 413 with `too_large`, not 431 or 414. A web page cannot read the refusal, since the node never learned its origin.

## Tests

`a_call_that_cannot_be_parsed_is_refused_in_the_one_format_also_after_a_sound_one`, in `crates/larkspur/tests/product/http.rs`.

## Checked independently

The test fails on the earlier programs, and the case that first showed it now holds. Another tester tried pipelining, slow readers, `Expect` and malformed calls, and found no fault.
