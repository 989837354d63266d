# After a node's restart, a new payment took the nonce of a held one

## How it showed

An independent test of the wallet restarted the node while a withdrawal was held for its fee. The next payment got the same nonce. Both commands had succeeded, and the first was never paid.

## Cause

The wallet took `next_nonce` from the node, and ignored its own outbox. A rerun likewise got past a cancellation that the node had forgotten.

## Fix

An open request keeps its nonce ([one place](../one-place-for-a-payments-fate.md)). A command that needs it fails, and names the request. A request's open cancellations are sent again ahead of it.

## Cost

The owner has to resend or cancel a lost request before the next payment without a reference.

## Tests

In `product/fates.rs`, `a_request_that_every_node_has_forgotten_keeps_its_nonce` and `a_cancellation_that_every_node_has_forgotten_still_stops_its_request` fail with release 0.2.0's programs, and pass now. The case that first showed it now holds, with and without its trigger.
