# The queue crawled while a recycle was paused

## How it showed

An independent test of payouts handed over in a market above `fee_cap`, and again with the reserve at its floor. 600 withdrawals that fit in one payout took 28 blocks, against 2 when the recycle ran.

## Cause

Only a payout that paid nobody funded urgent sweeps, and only for the first withdrawal. So one block funded a batch, one swept it, and one paid.

## Fix

Under [version 4](../fourth-rules.md) every payout looks at as much of the queue as one payout can hold. It finds the longest run whose sweeps the reserve can pay for while keeping a quarter, by the same reckoning as for one large withdrawal, and funds those. A pending payout is replaced if that more than doubles its fee outputs.
300 such withdrawals now take three blocks, and the rest of the recycle stays paused.

**Cost.** The same sweeps are made, sooner. In a short spike that means at its price, where the slow queue would have outlasted it. One large withdrawal could always cause as much.

## Tests

`a_paused_recycle_funds_the_sweeps_of_the_whole_queue_at_once`, and the simulation's `in_a_market_over_the_cap`
