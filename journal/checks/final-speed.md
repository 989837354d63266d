# The main job's last misses

[The runs beside release 0.3.0](stress-beside-0.3.0.md) left two questions: why `flood` waited longer than the release on all three seeds, and why recycles end late.

## Does a flood wait longer than with 0.3.0?

**No. Over twelve new seeds both builds have a mean wait of 2.43 blocks.** But it is no shorter either, although the new build loses less against the reachable wait.

We suspected consolidations, the new bids, or two labs that generate different workloads. The events had the same hash on every seed. The reachable wait had been longer too, and it depends only on when withdrawals
reach depth 12 and when Basalt's blocks come, so no bid or sweep can change it. The seed fixes Basalt's intervals by the clock, but not Larkspur's lottery. So the flood meets those blocks up to 14 s earlier or later in each run.

Release builds of 88e561aa and of 4faedb80's product took turns on 32 quiet AMD EPYC cores, four seeds at a time on eight cores each. Every promise held in all 24 runs.
[`backlog_luck.py`](../prototypes/backlog_luck.py) also gives the ideal payer's mean when a run's arrivals are kept and Basalt's blocks are drawn anew. Each cell has 0.3.0 first.

| Seed | Mean wait | Reachable | Over it | Redrawn | The flood's middle nine tenths, s | Fees over the market |
|---|---|---|---|---|---|---|
| 7120 | 1.97, 1.96 | 1.59, 1.85 | 0.38, 0.11 | 2.19, 2.21 | 69–117, 68–116 | 1.26, 1.16 |
| 7121 | 2.91, 2.50 | 2.79, 2.45 | 0.12, 0.05 | 2.30, 2.16 | 58–104, 66–119 | 1.29, 1.19 |
| 7122 | 2.49, 2.69 | 1.84, 2.49 | 0.65, 0.20 | 1.98, 2.57 | 66–121, 64–100 | 1.27, 1.20 |
| 7123 | 3.69, 3.70 | 3.04, 3.25 | 0.65, **0.45** | 2.32, 2.31 | 69–116, 67–111 | 1.30, 1.20 |
| 7124 | 1.34, 1.11 | 1.08, 1.07 | 0.26, 0.04 | 2.24, 2.37 | 60–111, 60–106 | 1.26, 1.23 |
| 7125 | 1.88, 2.29 | 1.47, 1.90 | 0.41, **0.39** | 2.25, 2.47 | 68–112, 65–103 | 1.26, 1.22 |
| 7126 | 3.15, 3.13 | 3.09, 2.98 | 0.06, 0.15 | 2.53, 2.37 | 63–102, 68–110 | 1.31, 1.22 |
| 7127 | 2.14, 1.59 | 1.43, 1.56 | 0.71, 0.03 | 2.39, 2.34 | 64–112, 69–114 | 1.26, 1.23 |
| 7128 | 2.92, 3.36 | 2.87, 3.31 | 0.05, 0.05 | 2.46, 2.27 | 62–105, 72–117 | 1.28, 1.20 |
| 7129 | 2.81, 2.62 | 2.26, 2.38 | 0.55, **0.24** | 2.41, 2.40 | 62–112, 61–107 | 1.21, 1.20 |
| 7130 | 1.23, 1.29 | 1.05, 1.23 | 0.18, 0.06 | 2.14, 2.51 | 70–119, 69–112 | 1.27, 1.23 |
| 7131 | 2.62, 2.90 | 2.54, 2.85 | 0.08, 0.05 | 2.18, 2.38 | 62–113, 63–107 | 1.24, 1.18 |
| Mean | 2.43, 2.43 | 2.09, 2.28 | 0.34, 0.15 | 2.28, 2.36 | | 1.27, 1.21 |

- Basalt's luck alone gives one run a deviation of 0.8 blocks. The two builds differ on one seed by 0.31, so three seeds could tell little.
- **The reachable wait was again longer with the new build,** by 0.19 with a standard error of 0.08. Of that, 0.08 remains when the blocks are redrawn, because its floods arrived in 44 s and the release's in 48.
  The wait begins at depth 12, so a build that gets a flood there more slowly has a shorter queue. We have not shown that this is the cause, and it may be chance.
- Three runs miss the target of 0.2. In the worst two, the seed has a Basalt block 29 and 244 ms after another while the queue was long. Everyone in the queue loses such a block, since the next payout is signed only after the last is mined.
  We read those intervals from the seeds, and not from the runs' logs.

## Why recycles end late

We read the logs and Basalt's records of three runs of 4faedb80 on eight cores. Every promise held. A block is its seconds since the last, and its kvB of sweeps. `R` is the staged reorg.

    cold 7821, 14 blocks for 9:   24.1:0 3.0:774 0.7:149 7.2:923 9.6:893 9.8:893 4.0:953 0.4:863 3.9:834 15.4:842 R 18.4:0 0.0:0 18.1:358 16.7:7
    cold 7823, 11 blocks for 10:  27.2:0 4.1:941 10.9:909 1.6:972 2.9:659 0.0:0 20.6:847 1.7:941 5.1:941 16.0:848 7.4:748
    warned 7822, 4 blocks for 2:  7.2:0 13.2:739 6.0:0 2.3:14

No backup stepped in and no signer was left out in the first, whose logs we counted. Three things cost blocks.

| Cause | Blocks | Why |
|---|---|---|
| The staged reorg | 2 | Its blocks are empty. A recycle that meets it can reach the limit + 2 only if nothing else is lost. |
| Blocks that come before their sweeps are signed | 1 to 2 | Eight cores sign ten sweeps a second, and a block holds 31. That takes a third of an interval at 60× speed, and a two-hundredth at real speed. |
| A last few UTXOs have no fee output | 1 to 2 | The next payout must fund them, and their sweep follows a block later. |

The last has two forms.

- **More deposits are mined beside the handover than it left room for.** It funds what the block before it held, and a thirty-second more. In `warned` that was about 70 places, and about 130 deposits came. The 26 smallest UTXOs were left.
  A vault of 24,000 has ten times the room, which is why small recycles suffer. More room would change the fee outputs that every signer derives, so it needs new rules.
- **Spare fee outputs go home while batches still wait.** In `cold` 7821, a sweep of four spare fee outputs and the short last batch fitted the end of a block, ahead of twelve whole batches.
  Late deposits then took places in those, and pushed eight UTXOs out.

In that run the reorg also undid the payout that had funded them, which probably explains the nearly empty blocks that we saw after reorgs.

### Holding the last sweeps back

A coordinator could keep those small sweeps until the rest fit one block. [We tried it](../prototypes/hold-last-sweeps.patch) in simulated time, on 16 seeds with 70 batches, a rising market and up to five late deposits a block. The limit is 6.

| Held back | Blocks | Mean |
|---|---|---|
| Nothing | 6, 6, 7, 7, 6, 7, 7, 8, 6, 7, 6, 6, 7, 7, 7, 7 | 6.7 |
| The spare fee outputs | 7, 6, 7, 6, 7, 8, 7, 8, 6, 8, 7, 6, 8, 8, 6, 7 | 7.0 |
| Those and the short batch | 7, 7, 7, 6, 7, 8, 7, 8, 6, 8, 7, 7, 8, 8, 6, 7 | 7.1 |

**Both are worse, so we changed nothing.** We think that a late deposit shifts the last batches, so that the one which was held back conflicts with a pending sweep and must wait for it.
No withdrawal waits for those last UTXOs, which are the smallest.

## The timed runs

Release builds of the first version (82c7562), of 0.3.0 (88e561aa) and of **687ac52a** played new seeds on 32 AMD EPYC cores, with their files in memory. The old builds and the new one took turns, three times.
**All 36 runs finished, and every promise held.** Each build ran its own lab, and the events of a hard hour or a backlog had the same hash in all of them.

[The script](../prototypes/final_speed.sh) gives the hard hour 16 cores. The first version's began there 110 s after the release's, and the new build's shared them with `hard-hours`. `flood` and `cold` shared eight more, and `hours` and `warned` the last eight.
In the six turns the cores waited for their host for 2, 15, 5, 11, **1,417 and 503 s**, the old builds' first. So each third figure is of a slower machine, and flatters the new build.

| The hard hour, seeds 9711 to 9713 | 82c7562 | 0.3.0 | 687ac52a |
|---|---|---|---|
| Paid in the first block, % | 98.91, 99.65, 96.72 | 99.30, 97.97, 95.62 | 99.89, 99.59, 99.74 |
| [Expected](first-block-luck.md#how-much-is-luck) from its signing waits | 99.05, 98.97, 98.00 | 99.21, 99.09, 97.49 | 99.43, 99.37, 99.18 |
| p99 wait | 2, 1, 2 | 1, 2, 2 | 1, 1, 1 |
| Signing wait, ms: mean | 57, 62, 121 | 47, 56, 154 | 34, 38, 50 |
| p99 | 129, 143, 412 | 168, 152, 861 | 78, 95, 183 |
| Longest | 131, 183, 476 | 178, 302, 941 | **461**, 119, **1,035** |
| p99 recording wait | | 3, 3, 3 | 3, 3, 2 |
| UTXOs at the handover | 8,716, 8,782, 8,714 | 8,806, 8,851, 8,794 | 2,040, 2,115, 2,035 |
| The recycle, and its limit | 8, 7, 8 | 7/4, 4/4, 4/4 | **3/2, 4/2**, 2/2 |
| vB for a swept UTXO | | 274, 264, 307 | 123, 124, 133 |
| Payouts' fees over the market | 1.08, 1.09, 1.08 | 1.11, 1.09, 1.07 | 1.08, 1.08, 1.06 |
| CPU time, s | 936, 928, 1,054 | 941, 993, 1,236 | **1,001, 968, 1,098** |
| A device's peak memory, MiB | 65, 61, 66 | 66, 65, 67 | 67, 72, 68 |

**The hard hour takes no less CPU time than it did,** against a target of 600 s. [Its messages stand in the way](../hard-hours-cpu.md#what-stands-in-the-way). We did not trace its two long signing waits or its late sweeps.

| Run | Measure | 0.3.0 | 687ac52a |
|---|---|---|---|
| `flood`, 7141 to 7143 | Mean wait | 1.86, 1.74, 2.72 | **2.44, 1.78**, 1.90 |
| | Reachable | 1.72, 1.59, 2.59 | 2.43, 1.75, 1.86 |
| | Redrawn | 2.32, 2.43, 2.28 | 2.64, 2.25, 1.97 |
| | Chain time for a Larkspur block, s | 37.5, 34.9, 39.5 | 31.5, 39.3, 47.2 |
| | Mean recording wait | 1.60, 1.83, 3.27 | 1.39, 1.26, 1.36 |
| | Fees over the market | 1.26, 1.31, 1.24 | 1.23, 1.23, 1.21 |
| | CPU time, s | 489, 485, 646 | 415, 454, 529 |
| `hours`, the same seeds | Mean wait | 2.76, 2.66, 2.60 | 1.75, 2.06, 2.09 |
| | Reachable | 2.12, 1.80, 1.80 | 1.65, 1.88, 2.06 |
| | p99 wait, and the reachable one | 4/3, 5/3, 4/3 | 3/3, 4/3, 3/3 |
| | Fees over the market | 1.21, 1.25, 1.20 | **1.25**, 1.24, **1.24** |
| | CPU time, s | 656, 803, 1,093 | 622, 533, 582 |
| `cold`, 7831 to 7833 | Blocks, and the limit | 16/9, 13/8, 12/8 | **12/9**, 9/8, 10/8 |
| | Sweeps' fees, million sat | 116.2, 67.2, 67.5 | 73.7, 60.3, 52.3 |
| | CPU time, s | 626, 508, 580 | 423, 346, 431 |
| `warned`, the same seeds | UTXOs at the handover | 25,344, 25,357, 25,368 | 2,403, 2,209, 2,312 |
| | Blocks, and the limit | 17/9, 20/9, 17/10 | 4/2, 4/2, 4/2 |
| | Sweeps' fees, million sat | 119.2, 149.0, 127.5 | 11.6, 12.6, 12.2 |
| | CPU time, s | 533, 586, 721 | 394, 408, 451 |
| `hard-hours`, 9221 to 9223 | Mean wait | | 1.62, 1.32, 1.83 |
| | Reachable, and ideal | | 1.61/1.27, 1.31/1.05, 1.81/1.72 |
| | p99 wait, reachable and ideal | | 4/4/3, 3/3/2, 4/4/4 |

These floods did not arrive sooner with the new build. Larkspur's pace varied by half between its own runs, and the redrawn wait follows that pace. So the longer reachable wait above was probably the lottery's luck.

The new build's recycles show the same causes as the traced ones. Each `warned` has an empty block and then a small sweep. The `cold` that missed its target lost two blocks to the reorg, and one to a last sweep of 5 kvB.
The other two ended before the reorg.

    cold 7831:    32.5:0 8.8:849 8.5:931 10.2:877 0.2:986 5.1:931 11.4:904 31.2:784 R 0.2:0 0.0:0 4.6:603 3.7:5
    cold 7832:    28.9:0 5.5:878 0.3:585 11.1:931 5.6:931 8.3:958 1.9:984 4.5:946 6.1:452
    cold 7833:    6.8:0 2.1:401 9.3:926 8.2:926 3.4:951 15.5:876 15.4:901 6.4:957 16.4:276 2.8:3
    warned 7831:  6.4:0 5.3:658 5.2:0 11.8:7
    warned 7832:  12.5:0 18.0:532 11.2:0 5.9:68
    warned 7833:  9.5:0 2.5:690 7.0:0 11.2:42

We did not play the hostile hour, and 0.3.0 did not play `hard-hours`.
