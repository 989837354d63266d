# After a late start, every address was good for no time

An independent test started a network two days after its plan's time. Seals and payments went on, but every address had `good_for_seconds` 0, as if seals had stopped.

## Cause

The sealed block's age was measured by the wall clock, although the chain's time lags after a late start. The lag was already taken off the figure elsewhere.

## Fix

The age goes by the chain's time, as it does for late payments.

## Test

`an_address_is_good_for_days_although_the_network_was_started_late`.
