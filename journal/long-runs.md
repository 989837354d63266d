# Long runs, and the checks that we changed after them

These are the results of the longest test runs, newest first. [docs/testing.md](../docs/testing.md) describes the tools.

## The check at b78afbc

Commit **b78afbc** has forwards, replaceable devices, recovery from a deep reorg, and the fixes from their reviews. The runs were on machines with 8 cores.

| What | Result |
|---|---|
| The 36 fault scenarios with `--seed 10`, and `random-21` to `24`, under the lab and the checker | All 40 passed. |
| Simulation, 3,000 seeds: the first 300 of each thousand from 42,000 to 51,000 | 2,993 passed, and seven failed. |
| `all-replaced` twice at cbfbd0a, a few fixes earlier, once with 537 more deposits by address, three in four of them late | The oracle and the checker passed both. 98.9% and 99.0% of some 80,000 withdrawals were paid in the first block, with a p99 signing wait of 267 and 182 ms. Every deposit by address was credited within 13 blocks. |

We loosened one check before it. The simulation no longer counts a lone fee output as stranded while a pending sweep burns it whole, since nothing can outbid that. An
independent reading found that too wide, and the exception is gone, because [such a sweep can now be replaced](bugs.md).

## The check at 9ce4dab

Commit **9ce4dab**, on machines with 8 cores that each played two networks at once. The probe repriced and cancelled withdrawals throughout.

| What | Result |
|---|---|
| The 27 fault scenarios with `--seed 2701`, and `random-2700` to `2708`, under the lab and the checker | 35 passed. **One failed:** see 1. |
| Simulation, 1,400 seeds: 0 to 399, 800 to 999 and 1,800 to 2,599 | All passed. |
| At 1f51e72, the 26 scenarios of that time and the six in `scenarios/fees` | 31 passed. **One failed:** see 2. |
| At 1f51e72 and 531f6e6, `scripts/remove-rules 0..40` for the three locks and the baton | Each removal made its named tests or some seeds fail. So few seeds showed only one of the two complaints that the pace's removal expects. |
| At dc23c0c, the attacks on epochs of 2,880 blocks, with 4 devices | No tactic seated an accomplice over its bound. |

1. In `members-offline` the checker compared the nodes' books at one baton with what was owed at the next, which had collected a cancellation's fee of 100 sat.
2. In `pins-hostile` a payout that evicted a pin paid more than `fee_cap` for each of its bytes. The allowance permits that, and the check was older than the allowance.

Both checks were changed, and the same records then passed. Each change was read independently, and each is looser than it need be. A node that stayed at an
earlier baton now passes the first. The second grants any replacement the whole allowance at the cap, whatever the market was and however few blocks it waited.

Nothing since 1cb543b has been run with a loss of power or with one network across several machines, and the fuzz targets have had only their short runs.

## The check of the first design

Commit **1cb543b**, at 2,500 withdrawals an hour, with new seeds and traffic throughout. The lab and all 15 lines of the checker judged every run.

| What | Result |
|---|---|
| One machine: the 18 fault scenarios with `--seed 9505`, and `random-950001` to `950012` | All 30 passed. |
| 180 more runs, three at a time on 8 cores: the 18 scenarios twice, 126 random seeds, 12 more with a deadline of 7 to 9 Basalt blocks, and 6 runs of other files with forks, hostile devices or old disks | 174 passed. **Six failed:** see 1 and 2. |
| 37 nodes on six machines, with Basalt and the clients on a seventh. One machine lost its power, and twice all six did; three splits, one of them one-way; two pauses; one machine was destroyed and replaced by an empty one. | 14,957 withdrawals were paid once and in order. **One line failed:** see 3. |
| The same in three sites 80 ms apart, with 1% loss between two of them and disks held to 600 operations a second. All six lost their power four times, and one more during a split; two splits; a site was paused; one machine was replaced. | 14,897 withdrawals. Passed. |

1. Five runs failed "never going backwards". Each time a node said `paid` for a block that Basalt then undid, and had stepped back before it wrote
   the answer's header. The promise allows that, and the check did not.
2. In one run a node was wiped, and killed 2 ms after its restart, so that there was no store for the next fault to corrupt. A skipped fault
   fails a run. Every promise held in it.
3. One Basalt block brought 620 deposits, and a Larkspur block credits 500. The check wanted all of them in the first block.

For 1 and 3 the checker was changed, in 9e841d3, and **the same records** were judged again and passed. Nothing was played again, and
the nodes were not changed. The change was read independently. It is looser than it need be in one way: it allows for a reorg at any height
that was ever undone in the run, and not only at that moment.

At the same commit:

| What | Result |
|---|---|
| Simulation, seeds 700,000 to 710,499 | All passed: 1,262,615 withdrawals through 293,219 faults. Three of them had failed at 845f80c, and 1cb543b is the fix. |
| `scripts/remove-rules` | Of 100 seeds, 26 fail without the baton check, 100 without the ancestry check and 62 without the retired-address rule. |
| `scripts/fuzz 240`, ten targets | 12,251,939 inputs, with no panic, hang or broken oracle. |
| The model with five devices | 7,188,341 states, and every promise held in each. |

## Earlier long runs

| Commit | What | Result |
|---|---|---|
| 51379ea | 84 runs with random faults, each of a seed drawn at random, three at a time on 8 cores | All passed the lab and the checker. |
| f2d8c77 | Simulation, seeds 300,000 to 310,499 | All passed: 1,271,364 withdrawals through 296,800 faults. |
| f2d8c77 | The 16 fault scenarios, and `random-301` to `305` | All passed the lab and the checker. |
| fd48ba4 | 79 nodes on nine machines in three sites, at peak load and above | 36,927 withdrawals were paid once and in order. The lab passed it, and so did the checker's first nine lines; its last two were not read. |
| 350788d | The same on six machines in one site | 37,515 withdrawals. The lab and every line of the checker passed it. |

In those two runs on separate machines: one lost its power, then all at once; one was paused, one was replaced by an empty one, and the network
was split three times, once in one direction only.

**One run with random faults failed on an earlier commit and is not explained.** See the end of [bugs.md](bugs.md).
