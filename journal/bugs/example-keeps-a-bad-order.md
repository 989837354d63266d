# One bad order stopped the example's payouts

## How it showed

An independent test of the wallet ordered `order 1`. The node refused the whole batch as malformed, so the worker exited at every start.
An independent test of the clients gave the reference as the integer 17. `order` raised an error, but had stored the order, so it was paid beside the one that the caller made in its place.

## Cause

`Exchange.order` stored any terms. SQLite turned 17 into text, which then differed from the argument.

## Fix

`order` checks the terms before it stores them. The worker marks a faulty order that the books already hold as `malformed`, and pays the rest.

## Tests

`the_python_example_keeps_no_faulty_order_and_one_in_its_books_stops_no_other`.
It fails without the fix. The run that first showed the bug is now right, with and without its trigger.

## The independent attack

An order with no reference at all, which another program had written, stayed open for ever. It now ends as `malformed`.
