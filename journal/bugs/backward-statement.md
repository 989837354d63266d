# A backward statement had a false opening balance

## How it showed

In an independent test, `--from HEIGHT --to YESTERDAY` gave a complete statement that opened with 100 BTC, where the balance had been 90.

## Cause

The two ends were compared only if both were heights or both were times. A time before genesis also stood for block 0.

## Fix

They are compared again as heights, and a range that ends before the network began is refused. With `--csv`, a `--to` past the newest saved block now gets a warning on standard error, since the file cannot say so.

## Cost

One more call.

## Tests

In `product/slips.rs`, `a_statement_is_refused_if_its_range_runs_backwards_or_ends_before_the_network_began` fails with release 0.2.0's programs, and passes now. The case that first showed it now holds, with and without its trigger.
