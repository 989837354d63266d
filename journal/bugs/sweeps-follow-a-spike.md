# Sweeps that nobody waited for followed a spike past the cap

## How it showed

An independent test of payouts raised the market from 110 to 1,200 sat/vB just after a handover was mined. 31 sweeps burnt 3.23 BTC of a reserve of 10.2, although no withdrawal existed.

## Cause

Only the funding of sweeps read `fee_cap`. Fee outputs are sized for the script, so by the key path they pay for over ten times the market.

## Fix

The cap is one of the bounds of a patient sweep's [claim](../one-bidder.md). Devices refuse such a sweep over the cap too. They do not give way after two blocks, as they do for other waste, but only once five devices have asked. `sweep_delay` says that the sweeps wait for the market.

**Cost.** None in fees. The fee outputs lie idle until the market falls or someone needs their batch, and payouts cannot spend them meanwhile. They hold at most half of the reserve above its floor. Five devices of release 0.4.0 can still have such sweeps signed.

## Test

`funded_sweeps_that_nobody_waits_for_sit_out_a_market_over_the_cap`
