# Bug 7: the example client credited deposits again, and paid a corrected retry twice

## How it showed

`events()` in `examples/exchange.py` promised each event once, and yielded one saved deposit three times over three connections. A second `withdraw()` with the same
reference and another recipient made a second payment. The example also paid an address that the node did not watch, and told no node of the payment.

## Cause

Each connection begins with the present state of the deposits, whatever its cursor. The database held only a reference's nonce, so the first request looked like a
stranger's that had taken that nonce. Nothing read `watched`.

## Fix

`events()` remembers what it has yielded of each output, and says that a real exchange must store that with its books. The database holds the recipient and the amount
too, and other terms raise an error. `withdraw()` also asks the node for the reference, in case the database came from a backup. A payment to an address that is not watched is announced.

## Cost

Each withdrawal makes one more call. Workers must still share one database: two that do not can sign a reference under two nonces before the node has seen either.

## Tests

The three tests `the_python_example_…` in `product/reruns.rs` failed before the fix. They run `product/retries.py`.
