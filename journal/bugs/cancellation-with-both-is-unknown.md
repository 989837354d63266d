# A cancellation with a nonce and a reference leaves its request unknown

An independent test of [stored cancellations](restart-forgets-a-cancellation.md) ended a held named request with a cancellation that had both a nonce and its reference. The node that had held the request said `not_found`, and a resend got `reference_used` without `cancelled`. The request is never paid.

## Cause

A node worked the cancellation's id out from the request, and so knew only one form of it. A request with a nonce had the same trouble if its cancellation had any reference.

## Fix

A block's cancellation now marks the requests at both of its places in the mempool. For a resend, the index of references gives the nonce that the reference was first used with, and with it the cancellation's id.
A reference that release 0.1.0 paid after its cancellation is not called cancelled.

No index leads from a nonce to a cancellation with an unrelated reference. A node that never held the request then gives a plain and final `nonce_used`, which is true.

## Cost

Up to four more rows are read for each such refusal.

## Tests

`a_request_whose_reference_was_cancelled_under_a_nonce_is_called_cancelled` was expected to fail, and now passes. `a_cancellation_of_its_nonce_cancels_a_request_whatever_reference_it_has` is new.
