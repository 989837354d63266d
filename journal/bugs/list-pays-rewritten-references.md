# A list that a spreadsheet had saved again was paid twice

## How it showed

An independent test of the wallet paid a list, had Gnumeric open and save it, and ran it again. `JAN-01` had become `2027/01/01`, and every row was paid a second time with exit code 0. So were references padded to more than 20 digits.

## Cause

The wallet knew one way to rewrite a reference, which is to drop zeros, and looked only for paddings that fit a `u64`.

## Fix

`list/spelling.rs` says what a spreadsheet can make of a text, and the wallet compares each such row with every reference that the account has used. [The design and its cost](../finding-rewritten-references.md) have a file of their own.

## Tests

`a_few_rewritten_rows_among_many_new_ones_stop_a_list_on_any_machine` runs `pay` and `prepare` on real nodes. `what_a_spreadsheet_saves_is_a_twin_of_what_it_opened` holds what real spreadsheets wrote,
and `list/damage_tests.rs` rewrites seeded lists, and also demands that honest new rows are paid.
The first and the seeded test of rewritten rows fail without the fix. The run that first showed the bug is now right, with and without its trigger.

## The independent attack

It gave about 700 references to real spreadsheets, and had four kinds paid twice. Each is fixed, and is now a line of the test of twins.

| Opened | Saved | Why we missed it |
|---|---|---|
| `01/05/27` | `2027/01/05` | We took the two for different dates that are written alike. The year must now have the same width and place. |
| `435492248436642121201` | `435492248436642121216` | Gnumeric keeps 64 bits, and we knew only of 53. |
| `2027-01-05T09:13:33.217797` | `2027-01-05T09:13:33.218` | We cut the time to milliseconds, and LibreOffice rounds it. |
| `SEP-101` | `09/01/01` | We allowed no year of three digits. |

Twins were found through a missing, a whole and a corrupt folder of references, at a node without an index, and just after that node was wiped.
