# The lab judged two chains from different moments

## How it showed

Sound runs failed at their ends: [the hard hours of seed 9201](../checks/final-figures.md#the-run-that-failed-three-checks) probably did, and so did [a probe with open requests](../checks/final-checks.md#the-probe-was-priced-out-until-the-end). An independent review noted that the repairs had only gone round the cause.

## Cause

The lab took a node's closing state, and read Basalt's chain and the balances some seconds later. A paused Basalt still mines when it is told to, and Larkspur never stops. So the judges could get a handover, a coin or a balance that the final Larkspur chain did not explain.

## Fix

The lab reads Basalt only up to the closing state's height, and checks after taking that state that Basalt is still there. It reads the balances at once, and keeps them only if no block has moved money meanwhile. Otherwise the run goes on, and closes later.

Reading Larkspur last would have put withdrawals into the final chain that a frozen Basalt could not pay. We did not cut the acceptance log, since a theft after the end should still fail a run. So the checker keeps its rule for a handover that Basalt accepts after the end.

## Tests

`a_basalt_block_that_comes_after_the_closing_state_is_no_part_of_the_run` mines a gift to the vault in that gap. A unit test covers the comparison of two tips, and no test on real processes has a request recorded while the balances are read.
The hard hours of seed 9201 have not been played again.
