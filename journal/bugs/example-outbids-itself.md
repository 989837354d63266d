# The example exchange bid against its own backlog

## How it showed

An independent test of the clients gave three workers 50,000 orders of 100,000 sat. They paid 16.97 BTC in fees, against 0.0975 at the market.
The highest fee was 299,441 sat, while the market's stayed at 195.

## Cause

The example offered three times the present fee, and signed every held order again on each visit. The present fee includes the surcharge for the backlog,
which doubles with every 4,000 withdrawals, and the backlog was the example's own. The quote's `max_fee` was twice the present fee, so any client that followed it had the same loop.

## Fix

Both now offer twice the fee at `base_rate`, which no payer can move, and no more than the amount once that passes 10,000 sat. A held order waits until payouts have shortened the queue.
[Fee limits follow the market](../fee-limits-follow-the-market.md) has the options.

## Cost

A withdrawal with the default limit now waits while the backlog is over 12,000, whoever caused that.

## Test

`neither_the_python_example_nor_a_quote_bids_against_the_payers_own_backlog`.
