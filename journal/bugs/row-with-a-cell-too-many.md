# A row with a cell too many was paid the wrong amount

## How it showed

An independent test of the wallet wrote `b-2,ADDRESS,750,500,` under a header of four columns, and the row was paid 750 sat. Release 0.2.0 refuses that list, so our own rework of the reader had caused this.

The same test found that `Total,,3,5` passed for rows that add up to 3, and that a row between `/* on hold` and `*/` was paid.

## Cause

The reader counted only the extra cells that were not empty, so that trailing commas would do no harm. It then judged `500` by the other rows, among which it looked like a customer's number. Totals had no check of their length, and the first line of the comment passed for a note.

## Fix

A row that is longer than the header is refused if a comma could have cut its amount, or moved its amount or its reference. So is a total. Our first try stopped there, and refused a sound list whose rows all end in a comma. A row may therefore be as long as the shortest one whose amount cannot have been cut. A `/*` or `<!--` that its own line does not close stops the list.

A second test then paid 12 BTC for `Main St, 12,0.25,` in a list of one row, which set its own allowed length. The exception now covers only a cut amount. Where a comma could have moved a cell that is read, no row may be longer than the header's line.

## Cost

A sound list is refused if its rows end in a comma that the header lacks, and every amount is followed by a number that could be its second half. So is one with such commas and an ignored column between the address and the amount or the reference.

## Tests

In `sheet_tests.rs`: `a_comma_before_the_amount_is_noticed_although_every_row_has_it`, `a_comma_too_many_is_noticed_although_it_pushes_only_an_empty_cell_beyond_the_header` and `a_total_that_a_comma_has_cut_and_a_comment_over_several_rows_are_refused`.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
