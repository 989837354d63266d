# An open quotation mark paid one row under another's reference

## How it showed

An independent test of the wallet left a quotation mark open before an address. The cell ran on to the next row's first mark, so Carol's 3 BTC were paid under Bob's reference, and Bob got nothing.

## Cause

The wallet looked for a valid address on a cell's later lines. Here the swallowed one was on its first, and a mistyped one passed anywhere.

## Fix

It looks at the row as the file has it. One of several lines is refused if its quotation marks do not pair up, or if more than one line looks like a row.
The seeded test then found two more forms, on a single line: `"012,"Smith, John"` gave the reference `012,Smith`, and a mark that was open on the last line gave `015|Alice`. A cell that is read must now stand in the file as it is.

## Tests

`a_quotation_mark_that_is_not_closed_swallows_no_row`, and the seeded tests, which also demand that a note of two lines is taken.
The test of damaged lists and the tests before it fail without the fix. The run that first showed the bug is now right, with and without its trigger.
