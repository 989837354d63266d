# A short row was paid from the next column

An independent test of the clients left the reference out of one row under `address,reference,amount (BTC),amount (USD)`. It was paid 25 BTC under the reference `0.0005`. A row without its amount fared the same, and `inv-1001,1002,60000` was paid 1,002 sat.

## Cause

The reader looked for a missing cell or a stray comma only in the columns that it ignores.

## Fix

Refusing every short row would refuse lists that 0.2.0 pays rightly. So `list/gaps.rs` moves a short row's cells one column to the right, and compares both readings with the longer rows.
The row is doubtful if only the moved cells fit. It is also doubtful if it is shorter than most rows, and its amount is written like a number of the next column. After an independent attack, so is an amount of ten or more where all longer rows pay under one. A total bears it out.
A reference after the amount is refused if its row is shorter than most, and all other references share another shape. It must also lack digits or look like the next column, since we first refused `refund-7` among orders. A comma in a reference is now judged like one in a name.

## Cost and limits

A sound list without a total is refused if a few rows leave out a number that is written like their amount, or if only one row has a number after its amount and others are short.
A short row that fits the longer ones as it stands, and whose amount is written like no number of the next column, is still paid as it stands. So is one that an empty cell has padded to its full length, and a list in which every row lacks the same cell.
`a_row_that_lacks_its_amount_is_not_paid_although_no_longer_row_gives_it_away` is expected to fail.

## Tests

`a_row_that_lacks_its_reference_or_its_amount_is_not_paid_from_the_next_column` failed without the fix, and `a_row_may_leave_out_its_last_cells` guards sound lists. The case that showed it is now right.
The seeded lists pass, and two lists that were saved again in 126 ways give the same results as before.
