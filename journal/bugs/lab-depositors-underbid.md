# The lab's depositors could bid too little, and were then never mined

## How it showed

`scripts/faults random-29011` did not finish at 3fa6d1a. Four deposits bid 4.1 sat/vB in a market that ended at 5, and the lab waited for them until it gave up.

## Cause

A depositor decided whether to outbid the closing market when its event fired. An outage of Basalt then put the payment off until a dip, and the faucet priced it at the dip.

## Fix

If the scenario has any dip below its closing market, the depositor names its rate itself: just above the present market, and at least the closing one.

## Cost

None. The system is unchanged, and so are the scenario and its seed.

## Tests

`scripts/faults random-29011` passed at 5196542.
