# A list paid its `amount_in` column

## How it showed

An independent test of the wallet had the columns `amount_in` and `amount_out`. The first was paid, which was 5 BTC for 0.5.

## Cause

To read `amount in BTC`, the wallet dropped the word "in" from every heading.

## Fix

It drops "in" only between `amount` and a unit. That leaves `amount_in_btc` beside `amount_out_btc`, so such a heading is refused if another names what goes out.

## Tests

`a_column_for_what_came_in_is_not_paid`.
It fails without the fix. The run that first showed the bug is now right, with and without its trigger.
