# The other suites starved a cluster's sweeps

`when_the_market_jumps_from_5_to_450_in_mid_recycle_payouts_and_sweeps_are_bumped` had once failed with no known cause. It then failed in both of two CI runs that had 16 cores of a busy machine, each time while it waited for its sweeps.

The logs showed no stall. In the two minutes, 26 and 43 sweeps were signed where about 56 were needed, and single ones took up to 27 s. Run alone, the same build passed the whole test in 27 s.

Nodes signed sweeps at a tenth of the usual share of a busy processor. Meanwhile `scripts/test-suites` ran one whole network of the product's suite for every core, at the full share. It now runs one for every three cores. The test, its limit and its workload are unchanged.

Running the suites one after another would remove the competition altogether, at the cost of a longer run.

## The fix in the product

An independent review found that this only hid the fault. On a real host that is as busy, a signer is just as slow, and every sweep and forward waits for it. So sweeps now get the same share as any other thread.

That gives up what [the lower priority had gained](../signing-wait.md): a mean signing wait during sweeps of 60 to 90 ms, against 83 to 104, with all nodes on one machine. Payouts still have threads of their own, and never queue behind a sweep.

`sweeps_get_as_much_of_a_busy_processor_as_other_programs_do` reads the niceness of a running node's threads, and failed without the fix. A test that timed sweeps beside busy loops would have failed by chance.
