# A held payment that had made way for a thief's stayed lost

## How it showed

[An independent test of spenders](../checks/attack-spenders.md#what-is-left) found it. A payment waited for a lower fee. A thief with a spender's key sent another under the same reference, and the first made way. The revocation then dropped the thief's, and neither was left.

## Cause

The mempool remembered a request that had made way only if it was for a cancellation. Even that was forgotten if the thief sent a payment first and then cancelled its own.

## Fix

Each waiting request remembers the request of another key whose place its signer took, whatever that signer sends next. A revocation brings it back. It costs a pointer for each request.

A thief can still use a reference up for 100 sat. A spender is appointed to choose references, and no rule can tell its thief from it.

## Test

`a_payment_that_waits_for_a_lower_fee_and_has_made_way_for_a_thiefs_comes_back_with_the_revocation` in `chain/tests/chain/spenders.rs` replaces a test that asserted the loss, and failed before the fix.
