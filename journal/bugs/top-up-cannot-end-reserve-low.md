# Bug: `reserve_low` asked for a top-up that could not end it

## How it showed

An independent test of the operator's tools ran a `daily_fee_limit` of 0.5 BTC in a market of 300 sat/vB. The alarm asked for a top-up, and still did after one of 100 BTC.

## Cause

One figure held the lesser of what the reserve and the limit allow, and both the alarm and `larkspur genesis` blamed the reserve for it.

## Fix

The two rates are kept apart. The limit has its own alarm, `fee_limit_low`, and `genesis` names whichever is too small. `reserve_low` also states the reserve that ends it, since the target may be too low for the market.

## Cost

There is one more name of an alarm.

## Tests

`a_small_fee_limit_is_named_and_nobody_is_asked_for_a_top_up` shows it on real nodes.
