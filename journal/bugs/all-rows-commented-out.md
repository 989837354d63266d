# A list whose numbered rows were all commented out was paid

An independent test of the wallet put `#` before every row of a list whose first column held numbers.

## Cause

Shops number their orders as `#1001`, so the wallet exempted a first column of that form. That was a guess.

## Fix

A line that begins with `#` and names a payment always stops the list. `"#1001"` does not begin with the mark, and is paid if the column is like that throughout.
We did not let a total settle it, since whoever comments out the rows may leave the total.

## Cost

A shop's export that begins with such numbers needs quotation marks, or another column in front.

## Tests

`a_list_of_numbered_rows_that_are_all_commented_out_is_not_paid` was expected to fail, and now passes. `an_order_number_that_begins_the_line_may_be_a_comment_in_any_column` is new.
