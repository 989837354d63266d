# A reference that release 0.1.0 had paid was called cancelled

## How it showed

An independent test of the upgrade had release 0.1.0 record a cancellation that bore a reference, and then a payment with the same one. After the upgrade the wallet called the reference cancelled, and advised paying under a new one.

## Cause

The chain's index holds only the first use of a reference, and the node answered with that.

## Fix

A second table notes the first payment that repeats a reference, which only blocks without the extension can hold, and the node prefers a payment to any other use. A check in the wallet alone would have left every other client wrong, and reading all old blocks at each question would have let anyone stall a node.

## Cost

The store goes to version 6. Its migration reads the blocks of release 0.1.0 once.

## Tests

`a_reference_that_old_blocks_cancelled_and_then_paid_names_the_payment_and_a_watch_is_found_at_any_price` in `crates/chain/tests/chain/references.rs` shows the wrong answer with the rows of 0.2.0, and the right one after the migration. The case that first showed it now holds, with and without its trigger.
