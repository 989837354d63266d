# Sweeps that nobody waited for followed a spike past the cap

## How it showed

An independent test of payouts raised the market from 110 to 1,200 sat/vB just after a handover was mined. 31 sweeps burnt 3.23 BTC of a reserve of 10.2, although no withdrawal existed.

## Cause

Only the funding of sweeps read `fee_cap`. Fee outputs are sized for the script, so by the key path they pay for over ten times the market.

## Fix

The cap is one of the bounds of a patient sweep's [claim](../one-bidder.md). Devices refuse such a sweep over the cap too. They do not give way after two blocks, as they do for other waste, but only once five devices have asked. `sweep_delay` says that the sweeps wait for the market.

**Cost.** None in fees. The fee outputs lie idle until the market falls or someone needs their batch, and payouts cannot spend them meanwhile. They hold at most half of the reserve above its floor. Five devices of release 0.4.0 can still have such sweeps signed.

With two of five devices on that release, one such sweep was mined where there had been 31.

## Late deposits got round it

An independent test of the fix sent one deposit of 0.05 BTC to the old address in each block. Each made its whole batch urgent, so 14 deposits took 1,508 other UTXOs along, for 1.15 BTC.

Under [version 4](../fourth-rules.md) such a batch now holds only its deposits and top-ups while the posted price is over the cap. We did not make that a choice of the coordinator, which could then spend every fee output on one coin.
The batch stays whole while a withdrawal waits for a sweep, or a deposit in each block could take the one fee output that was sent for it. Signers whose seals differ can disagree on that for a moment, and the coordinator then tries again.

The price is posted a block after the spike, and not at all for a rise of under 40%. So one whole batch can still go, and more in a market of up to 1.4 times the cap.

## Tests

`funded_sweeps_that_nobody_waits_for_sit_out_a_market_over_the_cap` and `over_the_cap_late_deposits_take_no_other_coin_along_and_no_fee_output_from_a_withdrawal`
