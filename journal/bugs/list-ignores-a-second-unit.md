# A list ignored a second unit, and joined two numbers

An independent test of the clients left two leads, and both were real. Under `amount,currency,units`, the row `5,BTC,mBTC` was read as 5 BTC. And the amount `0.5 1` was read as 0.51.

The reader knew neither `units` nor `denomination` as a heading, and checked the groups of digits only before the decimal mark.

Taking those headings for `unit` would refuse a column of quantities. So a unit of bitcoin in such a column must only agree with the row's unit. Decimals may be grouped as in `0.012 345 6`, `0.0123 4560` or `0.01 234 560`.
Our first fix refused any other word there, which an independent attack showed with `hours`. A unit under any other heading is still ignored.

`a_second_column_for_the_unit_must_agree_with_the_first` and `a_number_after_the_amount_in_its_cell_is_not_taken_for_more_decimals` failed without the fixes.
