# A cell that moved into the reference's place paid its row again

## How it showed

It was a documented limit. An independent test deleted one reference in `address,amount,reference,note`. The customer's number took its place, and the row was paid twice despite `--total`.

## Cause

The wallet refused such a row only if its reference was unlike all the others. An earlier rule for every row had been removed, since it refused empty notes.

## Fix

A row is in doubt if its reference stands after the address and the amount, and it has an empty cell that a deleted or an inserted one would leave. It is refused if its reference is new.
The doubt ends only if whole rows have that reference's pattern, such as `order-17`, in that column and in no other. The seeded test of damaged lists used to excuse a renamed row, and no longer does.

## Cost

Of the seeded test's 10,000 sound lists, 44 are now refused. Each is the very file that a slip makes of another list.
An independent test pointed out that this includes a template whose last column is wholly empty. We kept that, since deleting all references at once gives such a file.

## Tests

`a_cell_that_has_moved_into_the_place_of_a_deleted_reference_pays_no_row_again`, `a_reference_beside_an_empty_cell_is_in_doubt_unless_only_references_have_its_pattern` and `a_damaged_list_is_paid_as_it_was_meant_or_refused`.
