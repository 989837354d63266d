# The example client paid a withdrawal that had been cancelled

## How it showed

An independent tester found it on real processes. Staff cancelled a worker's request with `wallet cancel`, and were told that it would never be paid. `examples/exchange.py` then signed the same payment under the next nonce, and it was paid. That breaks promise 24.

## Cause

The example took every final refusal to mean that another payment had taken its nonce. It did not read the error's `cancelled`.

## Fix

It raises `Cancelled`, and keeps the reference's row, so every later call with that reference raises it too.

## Cost

A cancellation names a nonce and no reference. So if two payments were signed under that nonce, both are cancelled. And a caller that has lost the row, and asks for the payment again, gets it.

## Tests

`the_python_example_does_not_pay_a_reference_whose_request_was_cancelled`, in `crates/larkspur/tests/product/reruns.rs`, fails without the fix.

## Checked independently

A tester wrote the first case anew on real processes, with two workers and `wallet cancel`. Both workers raised `Cancelled`, and so did a later call after their node had lost its disk. Only the next reference was paid.
