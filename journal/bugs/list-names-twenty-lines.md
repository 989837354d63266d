# Only 20 faulty lines were named

## How it showed

An independent test of the wallet gave it 30 rows of dust. It named 20, and said that more were wrong.

## Cause

One limit served both to shorten the message and to end a slow search.

## Fix

Every line is named. Asking which request has a used reference takes a call, so after 20 faults the wallet names the remaining such rows without asking.
Faults of the file still come before those that need the node, and faults of fees come last.

## Tests

`every_faulty_line_is_named` and `every_row_whose_reference_is_taken_is_named`.
They fail without the fix. The run that first showed the bug is now right, with and without its trigger.
