# `812.375` sat was paid as 812,375 sat

## How it showed

An independent test of the wallet paid a column of floats: `25000.0`, `812.375` and `1200.0`.

## Cause

Each cell guessed its own decimal mark, and a cell in satoshis reasoned that no satoshi has a fraction. That guess beat what the other rows showed.

## Fix

`DecimalMark::of` settles the mark once, from the cells that can be read only one way. If there are none, `12,500` sat is taken for thousands only if the file has several such cells, no amount of 1,000 or more without groups,
and a delimiter that agrees. We first meant to drop that reading altogether, but it is how every spreadsheet formats a column of satoshis under a million.

## Cost

A list whose only grouped amount is `12,500` sat is refused, as the command line refuses it.

## Tests

`a_fraction_of_a_satoshi_is_not_taken_for_thousands`, and the seeded `a_damaged_list_is_paid_as_it_was_meant_or_refused`.
They fail without the fix. The run that first showed the bug is now right, with and without its trigger.
