# The other suites starved a cluster's sweeps

`when_the_market_jumps_from_5_to_450_in_mid_recycle_payouts_and_sweeps_are_bumped` had once failed with no known cause. It then failed in both of two CI runs that had 16 cores of a busy machine, each time while it waited for its sweeps.

The logs showed no stall. In the two minutes, 26 and 43 sweeps were signed where about 56 were needed, and single ones took up to 27 s. Run alone, the same build passed the whole test in 27 s.

Nodes sign sweeps at a tenth of the usual share of a busy processor. Meanwhile `scripts/test-suites` ran one whole network of the product's suite for every core, at the full share. It now runs one for every three cores. The test, its limit and its workload are unchanged.

Running the suites one after another would remove the competition altogether, at the cost of a longer run. On a real host that is this busy, sweeps are just as slow, which is the price of letting payouts pass.
