# What the fixes since release 0.2.0 cost

Each bug's file states its own cost in availability and formats. This page has the effect on the main job. Nothing was tuned.

We ran `larkspur bench hard-hour --epoch-blocks 300 --seed 9101` on the release and on 31ffc919 in turn, on 32 cores that ran nothing else. All six runs kept every promise.

| Measure | cfacc378 | 31ffc919 |
|---|---|---|
| Paid in the first block, % | 99.14, 98.79, 99.25 | 98.85, 98.95, 98.89 |
| p99 wait, blocks | 1, 2, 1 | 2, 2, 2 |
| p99 signing wait, ms | 75, 88, 69 | 71, 74, 76 |
| Recycle, blocks | 5, 4, 5 | 5, 5, 5 |
| CPU time, s | 1,162, 1,177, 1,216 | 1,228, 1,249, 1,230 |
| Wall time, s | 287, 287, 296 | 317, 318, 302 |

The new code missed the targets of 99% and of one block in all three runs, and the release in one. Its share lies within the release's range, so these runs neither show a regression nor rule one out.
Its median run took 4.5% more CPU time and 10% longer. We did not trace either, and the lab's way of closing a run has changed too.

## At 037fb393

The same runs, after the next fixes. All six kept every promise.

| Measure | cfacc378 | 037fb393 |
|---|---|---|
| Paid in the first block, % | 98.60, 99.75, 99.15 | 98.83, 99.91, 98.10 |
| p99 wait, blocks | 2, 1, 1 | 2, 1, 2 |
| Recycle, blocks | 4, 5, 4 | 5, 5, 5 |
| CPU time, s | 1,080, 1,148, 1,273 | 1,168, 1,259, 1,178 |
| Wall time, s | 278, 295, 297 | 291, 319, 300 |

The new code missed 99% twice, and the release once. Its recycle has now taken five blocks in all six runs, and the release's in three. We traced neither.

## At fc85013f

The same runs again. All six kept every promise.

| Measure | cfacc378 | fc85013f |
|---|---|---|
| Paid in the first block, % | 99.64, 99.27, 98.86 | 98.90, 99.68, 99.93 |
| p99 wait, blocks | 1, 1, 2 | 2, 1, 1 |
| Mean signing wait, ms | 31.1, 33.1, 33.1 | 38.7, 35.9, 41.1 |
| p99 signing wait, ms | 58, 62, 57 | 91, 65, 254 |
| Recycle, blocks | 4, 5, 4 | 6, 4, 5 |
| CPU time, s | 1,108, 1,198, 1,129 | 1,332, 1,222, 1,195 |
| Wall time, s | 296, 286, 287 | 318, 282, 294 |

Signing was slower in every run. We did not trace that.

## After the last fix, at 592e6d06

The same runs again. All six kept every promise.

| Measure | cfacc378 | 592e6d06 |
|---|---|---|
| Paid in the first block, % | 99.19, 98.78, 99.58 | 98.76, 99.43, 99.11 |
| p99 wait, blocks | 1, 2, 1 | 2, 1, 1 |
| Mean signing wait, ms | 36.1, 32.2, 32.3 | 35.7, 33.5, 35.5 |
| p99 signing wait, ms | 60, 75, 59 | 124, 60, 75 |
| Recycle, blocks | 5, 5, 5 | 5, 4, 5 |
| CPU time, s | 1,184, 1,139, 1,228 | 1,186, 1,218, 1,224 |
| Wall time, s | 297, 288, 312 | 301, 300, 302 |

Each build missed 99% once. By medians, the new code took 2.9% more CPU time, and its mean signing wait was 9.9% longer. Both lie within the release's range.

## The recycle's fifth block

We found no fix that slows the sweeps.

By reading, the only one that changes which UTXOs share a sweep is that [late deposits go first](../bugs/low-reserve-strands-a-deposit.md). In a test with 800 UTXOs, small blocks and late deposits in each, as many were left after every block with that order as without it.

We then played seed 9101 once on each of three builds, with `--nodes 8 --keys 200 --hours 1 --share-derivations`, on a shared machine. All kept every promise, and block space allowed four blocks in each.

| Build | Basalt's height when the set took office | Signing 90 sweeps, s | Recycle, blocks |
|---|---|---|---|
| cfacc378 | 16 | 3.2 | 4 |
| b0c8a940 | 17 | 3.1 | 6 |
| A later test build, run beside the first | 17 | 6.2 | 9 |

In the last run, the headers of blocks 19 to 25 are each one second apart. So a recycle that starts a block later runs into a burst of blocks, which come before its sweeps are signed. The count then says little about the signers.

We take that for the likely cause of the fifth block, but have no records of the full-size runs to prove it. Nor do we know whether the later start is chance, or follows from a change to the lab or to the nodes.
