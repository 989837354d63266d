# A list that a spreadsheet had saved again was paid twice

## How it showed

An independent test of the wallet paid a list, had Gnumeric open and save it, and ran it again. `JAN-01` had become `2027/01/01`, and every row was paid a second time with exit code 0. So were references padded to more than 20 digits.

## Cause

The wallet knew one way to rewrite a reference, which is to drop zeros, and looked only for paddings that fit a `u64`.

## Fix

`list/spelling.rs` says what a spreadsheet can make of a text, and the wallet compares each such row with every reference that the account has used. [The design and its cost](finding-rewritten-references.md) have a file of their own.

## Tests

`a_few_rewritten_rows_among_many_new_ones_stop_a_list_on_any_machine` runs `pay` and `prepare` on real nodes. `what_a_spreadsheet_saves_is_a_twin_of_what_it_opened` holds what real spreadsheets wrote,
and `list/damage_tests.rs` rewrites seeded lists, and also demands that honest new rows are paid.
