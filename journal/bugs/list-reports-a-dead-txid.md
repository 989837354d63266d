# `pay --wait` reported a payout that was not mined

## How it showed

In an independent test of the wallet, Basalt replaced one block while the command waited for later rows. It ended with a row `paid` by the replaced payout.

## Cause

A row that was paid was never looked up again.

## Fix

Once all have ended, the wallet looks up each row that had under six confirmations, and goes on waiting if one is no longer paid.

## Cost

One more lookup for each such row, which is up to 50 s for 100,000 at the default rate limit.

## Tests

`a_list_reports_where_a_row_is_paid_after_a_reorg_that_came_while_it_waited`.
It fails without the fix. The run that first showed the bug is now right, with and without its trigger.
