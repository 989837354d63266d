# A client called a reference cancelled that had been paid while it waited

## How it showed

An independent tester found two faults of `examples/exchange.py` on real processes, and read the first in the wallet too.

1. A worker's node went down. Staff cancelled the worker's nonce at another node, and paid the reference by hand under the next. When the node came back, the worker raised `Cancelled`. An exchange that refunds on that would pay twice.
   `wallet withdraw --reference --wait` ended as cancelled in the same way, and advised a new reference.
2. A worker's nonce had gone to another payment, and staff had ordered the reference under the next one. They cancelled that just after the worker had read it. The worker signed the reference a third time, and it was paid.

## Cause

1. Both clients asked for the reference before they sent their request, and not again when they learned that it was dead.
2. The example kept [a later request in its row](bug-reruns-after-a-cancellation.md#checked-independently) only if its own nonce had been cancelled.

## Fix

When its request is dead, for either reason, each client asks for the reference again, and goes on with a request that has it under another nonce. The example also goes on with one that it read earlier in the call.

## Cost

A dead request with a reference takes one more call.

## Tests

These tests in `crates/larkspur/tests/product/reruns.rs` fail without the fix, and both of the tester's cases now hold:

- `the_python_example_does_not_call_a_reference_cancelled_that_was_paid_during_its_call`
- `a_run_that_waits_does_not_call_a_reference_cancelled_that_was_paid_meanwhile`
- `the_python_example_does_not_pay_a_cancelled_reference_because_its_own_nonce_was_lost`
