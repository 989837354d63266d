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

Each withdrawal makes one more call. By default an account makes one new payment for each twelve blocks. An exchange whose workers share a database that never loses a row can turn that wait off.

## Tests

The four tests `the_python_example_…` in `product/reruns.rs` failed before the fix. They run `product/retries.py`.

## Checked independently

The first fix **broke**. A machine signed a reference under nonce 0 and was cut off, and a second one, with another database, signed it under nonce 1. Both were paid. A database from a backup
could do the same. The example now follows the wallet's rule, and signs a new reference only when every lower nonce is saved. The test is
`the_python_example_pays_a_reference_once_although_another_machine_has_signed_it`. The handling of events was read, and no fault was found.

A second check made the example pay a reference twice. A worker saw a stored row and so skipped the wait, another worker deleted that row because its nonce was lost, and the first stored a new nonce while another machine's
request was on its way. It now claims the row that it saw. The test is `the_python_example_does_so_too_if_a_worker_deletes_the_references_row_meanwhile`.

A third check ran `withdraw` against a model of a node, under 3,000 random schedules of six workers with two databases, delayed requests, reorgs, and databases that went back to a backup or to nothing. The version before
that repair paid a reference twice in 41 of them, and the present one in none. The model is not kept.
