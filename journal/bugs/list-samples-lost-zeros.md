# A few old rows in a long list were paid twice

## How it showed

The guide warned of it, and an independent test showed it. `001` to `003` were paid, saved as `1` to `3` among 300 new rows, and paid again with exit code 0.

## Cause

The wallet asked the node about other paddings for only 50 rows, because asking for all would have taken 20 times as long.

## Fix

It [reads the account's references](../finding-rewritten-references.md) and compares every row. The sample and the warning are gone.

## Tests

`a_few_rewritten_rows_among_many_new_ones_stop_a_list_on_any_machine`.
It fails without the fix. The run that first showed the bug is now right, with and without its trigger.

## The independent attack

All of 164 old rows over 560 blocks were named, and so was one among 20,000 new rows. In our own run, 100,000 padded rows were each paid once, and three of them stopped a second list of 100,000 in 6 s, at a node whose rate limit did not bind.
