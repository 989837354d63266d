# Rows that were commented out were paid

## How it showed

An independent test of the wallet put `#` before a row whose first column was the customer, and it was paid. With `#` before every row, `#order-1` paid `order-1` a second time.

## Cause

The wallet tested the reference and not the line, and exempted a list in which every reference had the mark.

## Fix

It tests the first cell too, for `#`, `//` and other such marks. Shops number their orders as `#1001`, so a file passes if its first column holds `#` and digits alone. Such a reference is also [compared](../finding-rewritten-references.md) with the account's, without its mark.

## Cost

A list whose lines all begin like `#order-1` needs another column in front. And if every row of a list with numbers for references is commented out, those that were never paid were paid, until [a later fix](all-rows-commented-out.md).

## Tests

`a_row_that_is_commented_out_is_not_paid`, and the seeded test of damaged lists.
They fail without the fix. The run that first showed the bug is now right, with and without its trigger.

## The independent attack

An ignored first column of order numbers was refused if one cell was blank. It now passes if at least half are filled. The fuzz target had stopped reading lists back with the reference first, and now skips that only for references with a comment mark.
