# A reference that was cancelled by its id was paid from another machine

## How it showed

It was a known limit, and an independent test reproduced it. A request with a nonce and a reference was cancelled by its id, with the words "will never be recorded or paid". A copy of the key then paid the reference.

## Cause

`cancel ID` used up only the nonce, and no block says which reference a cancelled nonce was for.

## Fix

It cancels the reference too. One cancellation with both would cost one fee, but a rival that won the nonce would leave the reference free. For a nonce that an earlier release has cancelled, the wallet now advises `cancel --reference` before a refund.

## Cost

A second fee, and such a reference can no longer be paid under a later nonce. Four tests in `product/reruns.rs` that need a cancelled nonce with a free reference now send that cancellation through the API, and assert what they did before.

## Tests

In `product/fates.rs`, `a_reference_that_was_cancelled_by_its_requests_id_is_paid_on_no_machine` fails with release 0.2.0's programs, and passes now. The case that first showed it now holds, with and without its trigger.
