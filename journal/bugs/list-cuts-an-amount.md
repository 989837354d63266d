# A comma cut an amount short

## How it showed

An independent test of the wallet typed `order-2,ADDRESS,750,000` under a header that ended in `note`. The row was paid 750 sat. `Smith,John` before the reference made `John` the reference.
The same test found a needless refusal, of a row that ended in a comma if the cell after its amount began with a digit.

## Cause

A row may leave out its last cells, and the wallet suspected a split only if a row had more cells than the header.

## Fix

`list/shifts.rs` refuses a row if joining two cells that no quotation mark separates, or supplying a missing one, gives another amount or a likelier reference. An address after the cell settles it, by its checksum.
So does a column that has a number in every row. All rows may have the same slip, though, so that takes a like number in a row which cannot be a split, or for BTC a heading such as `customer id`.

We had exempted a row whose next cell is the reference. The seeded test showed that `750,000,9:06` was then paid 750 sat under the reference `000`.

## Cost

A whole number of BTC before a note of digits alone is refused, until it is quoted. So is a reference without a digit between an ignored column and a cell such as `a-2`.

## Tests

`a_row_whose_cells_may_have_moved_is_refused`, `a_number_beside_the_amount_or_a_comma_at_the_end_is_no_slip`, and the seeded `a_damaged_list_is_paid_as_it_was_meant_or_refused`, which has also passed 100,000 seeds.
They fail without the fix. The run that first showed the bug is now right, with and without its trigger.

## The independent attack

It showed that the first fix was both too lax and too strict. `750,000` was still paid 750 sat before a column of ids, and `1,800` in a column of dollars made `800` the reference. And ten well-formed lists that 0.2.0 took were refused,
such as one with hex ids before a customer's number. Now the cell after the amount must also be written like the column's other numbers, and a cell that has its column's usual shape is taken to be in place. All ten are paid.

`1,25` before a column of two-digit ids, in a row that leaves its id out, cannot be told from a well-formed row. It was paid as 1 BTC, and is [now refused](amount-cut-before-a-number.md).
