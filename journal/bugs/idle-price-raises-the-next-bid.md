# A price that was no longer needed made the next payout bid four times the market

## How it showed

An independent test of payouts found it by reading. The market falls, a payout posts the lower price, and the market returns before that is mined. Nothing replaces it, since the mined price is right again. The next withdrawal's payout then bid four times the market.

## Cause

A payout's count of missed blocks runs on through its replacements, and had been growing all that time.

## Fix

Blocks do not count against a payout that only posts a price and pays less than the market, and its replacement starts a new count. This costs nothing.

## Test

`blocks_that_leave_out_a_price_which_is_no_longer_needed_raise_no_later_payout`
