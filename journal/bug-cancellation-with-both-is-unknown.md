# A cancellation with a nonce and a reference leaves its request unknown

An independent test of [stored cancellations](bug-restart-forgets-a-cancellation.md) ended a held named request with a cancellation that had both a nonce and its reference. The node that had held the request said `not_found`, and a resend got `reference_used` without `cancelled`. The request is never paid.

A node knows a request's cancellation by its id, and that of this form depends on a nonce which the request does not have. The wallet never signs this form. A fix would look at the request that has used the reference, and we have not tried it.

The bug is open. `a_request_whose_reference_was_cancelled_under_a_nonce_is_called_cancelled` is expected to fail.
