# The alert on a large outflow was blind while the chain's time lagged

An independent test of the operator's tools started a network three days after its `start_ms`, and withdrew 85 of 210 BTC. `larkspur_day_withdrawals_sats` was 0 at every node, so `LarkspurOutflowHigh` could not fire.

## Cause

The metric compared each block's slot with the wall clock. A chain that lags gives new blocks old slots. [The waits](waits-by-the-chains-time.md) had the same mistake, and we missed this sibling and [another](lagging-member-feels-censored.md) then.

## Fix

The metric takes the present from the same place as the waits, which subtract the lag that the node saw in its newest block. No other view compares a slot with the wall clock through `slot_at`.

## Cost

A chain catches up at double speed, so its day is then twelve hours. After a restart the metric can be too low until a block arrives.

## Test

`the_outflow_is_watched_while_the_chains_time_lags_by_years` runs real nodes, and gave up waiting for the alert before the fix. The case that first showed it passes.
