# Above the cap, a pin outlasted a full reserve

## How it showed

An independent test of payouts pinned a payout with 95 kvB at 1,500 sat/vB, and raised the market by a tenth. It stayed unmined for 15 blocks. The status blamed the daily limit, of which all 5 BTC were left.

## Cause

A fee may take half of the baton's change, and payments leave only the cushion. That was still sized by `fee_cap`, which had stopped bounding payouts. The status knew of two bounds, and named the smaller although a third had failed.

## Fix

Under [version 4](../fourth-rules.md) the cushion prepares for twice the payout's rate, if that is over the cap. Once is too little: the band reaches a quarter higher, and fee outputs may take half of the cushion. The last fetch of a top-up took the cap for the highest market too, and now uses the same rate.
Under older rules the status names the cushion, and says that version 4 lifts that bound.

The other readers of `fee_cap` are the funding of sweeps and of consolidations, their bids, and two checks of the settings. Those mean the cap itself.

**Cost.** Above half of the cap, a payout may take a few more inputs or pay fewer withdrawals before a sweep, to keep up to half of the reserve in the baton. What a fee may be is still held to half of the reserve, the daily limit and the allowance.

## Tests

`a_pin_is_evicted_in_a_market_over_the_cap_too` and `under_older_rules_the_cushion_is_named_as_what_keeps_that_pin_in_place`
