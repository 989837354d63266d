# The main job under stress, beside release 0.3.0

## The problem

The changes to [the recycle](../rising-recycle.md), [its fees](../consolidation.md), [a stormy backlog](../stormy-backlog.md), [the CPU time](../hard-hours-cpu.md) and [a burst of deposits](../burst-of-deposits.md) had been measured on an overloaded machine or in simulated time.
Here are release builds of 0.3.0 (88e561aa) and of 32bf3ed6, played in turn on 32 AMD EPYC cores that ran nothing else. The seeds were new, and no run is left out.
Each build generated and judged its own runs. Several workloads ran side by side, pinned with `taskset`, with their files in memory.

## The recycle and its fees

    scripts/large-recycle BINARY warned SEED OUT
    scripts/large-recycle BINARY cold SEED OUT

The two ran side by side on 16 cores each, on seeds 7810 to 7812. Every promise held in all twelve runs, and no UTXO was left behind. A figure after a slash is the limit.

| Run | Measure | 0.3.0 | 32bf3ed6 |
|---|---|---|---|
| `warned` | Fees of all sweeps and consolidations, million sat | 102.6, 103.1, 95.7 | 11.5, 12.0, 12.3 |
| | Fees of the payouts, million sat | 13.7, 13.6, 13.0 | 13.5, 12.6, 13.4 |
| | UTXOs at the handover | 25,388, 25,337, 25,469 | 2,128, 2,269, 2,556 |
| | The recycle, blocks | 15/10, 18/10, 17/9 | 4/2, 5/2, 6/2 |
| | CPU time, s | 802, 632, 661 | 472, 451, 449 |
| `cold` | UTXOs at the handover | 24,853, 24,767, 24,777 | **10,200, 19,973, 15,257** |
| | The recycle, blocks | 13/10, 15/9, 14/9 | 6/5, 7/7, 7/6 |
| | Fees of all sweeps and consolidations, million sat | 115.6, 88.8, 116.5 | 32.0, 58.9, 47.8 |
| | CPU time, s | 887, 665, 820 | 451, 480, 489 |

The fees in `warned` are 0.11, 0.12 and 0.13 of the release's, where the target was a third. A flat market would give 0.27. The rest comes from sweeping before the market has risen.

The small recycles of `warned` took two to four blocks over their limit. Nine tenths of the value had moved after two or three. Each had a last few sweeps two or three blocks after the bulk, and in the slower two a Basalt block came within a second of the one before. We did not find out why those sweeps were late.

**`cold` was not cold.** We had assumed that rushing through the first epoch leaves no time to consolidate. It lasted two to seven Basalt blocks, and on a quiet machine the new build merged a fifth to three fifths of the vault before the handover.
So those rows do not show a recycle of 24,000 UTXOs, and we played it again with `"consolidation": false` in the scenario.

| `cold` without consolidation, 32bf3ed6 on ten cores | 7810 | 7811 | 7812 |
|---|---|---|---|
| UTXOs at the handover | 24,608 | 24,804 | 24,537 |
| The recycle, blocks | 14/10 | 14/9 | 13/9 |
| Sweeps' fees, million sat | 108.3 | 67.5 | 97.3 |
| CPU time, s | 527 | 442 | 530 |

**The target of the limit plus two is missed in all three, and the blocks are no fewer than the release's.** Every promise held. These runs belong to the second round below, so they had fewer cores than the release's and were not in turn with them.
The staged reorg's empty blocks cost two in each. On seed 7810 the second block was half full, after 2 s, and the last had no large sweep. On 7811 the bulk was done in nine blocks, and three nearly empty ones followed the reorg, for a reason that we did not find.
On 7812 the second and third blocks were under half full, and the third came after 1 s.

## The second round

The hard hour had ten cores, and `flood` and `hours` shared twelve. The other ten played the recycle above beside the new build, and the new build's burst of deposits beside the release.
The host was less quiet: in the six rounds the cores waited for it for 986, 235, 182, 42, 8 and 41 s, the release's first.
We stopped each run after 295 s, which was too soon. A dash marks a run that was stopped before its report, so **its promises were not checked**. Every promise held in the others.

| Run | Measure | 0.3.0 | 32bf3ed6 | Target |
|---|---|---|---|---|
| `flood`, seeds 7110 to 7112 | Blocks over the reachable wait | 0.34, 0.25, 0.28 | 0.06, 0.13, **0.29** | 0.2 |
| | Mean wait, blocks | 3.91, 2.04, 1.33 | 4.50, 2.93, 1.42 | |
| | Payouts' fees over the market | 1.25, 1.26, 1.25 | 1.20, 1.18, 1.21 | 1.3 |
| `hours`, the same seeds | Blocks over the reachable wait | –, –, 0.30 | 0.20, 0.04, 0.12 | 0.2 |
| | Mean wait, blocks | –, –, 2.31 | 3.50, 1.74, 1.65 | |
| | Payouts' fees over the market | –, –, 1.21 | 1.23, 1.18, 1.22 | 1.3 |
| The hard hour, seeds 9701 to 9703 | CPU time, s | 1,211, 928, – | **916, 920**, – | 600 |
| | Paid in the first block, % | 99.15, 99.08, – | 99.80, 99.60, – | 99 |
| | Mean signing wait, ms | 150, 71, – | 55, 48, – | |
| | p99 signing wait, ms | 845, 235, – | 283, 105, – | |
| | The recycle, blocks | 5/4, 6/4, – | 4/2, 4/2, – | |

- The miss in `flood` was 0.15 for pins, 0.08 for a bid under the market and 0.05 for late seals.
- The mean wait in `flood` was longer than the release's on each seed, and so was the reachable one. We did not find out why.
- The release meets the target for fees here too, so these workloads are kinder than those that gave 1.49 and 1.85.
- The release's two stopped `hours` had paid every withdrawal, and still had one or two UTXOs to sweep. Both builds' third hard hour had paid every withdrawal, and was waiting for deposits to be credited.
- The release's first hard hour had the worst of the host, and wrote its report just before it was stopped. The quieter pair shows no saving of CPU time. [The messages stand in the way](../hard-hours-cpu.md#what-stands-in-the-way).

## A burst of deposits

    taskset -c 24-31 larkspur bench serving inflow --deposits 30000 --customers 30000 --nodes 22 --speed 100 --cores 8

The release has no such part, and we did not run its nodes under the new lab. The command takes no seed. All 30,000 were credited in each run, and every answer was right.

| Measure | 32bf3ed6 | Target |
|---|---|---|
| Credited for each Basalt block | 1,500, 2,000, 2,000 | 1,200 |
| A plain read, ms: median | 16, 10, 8 | |
| p99 | 550, 369, 362 | |
| Slowest | **2,264, 991, 723** | 300 |
| Median signing wait before and during the burst, ms | 34 and 98, 27 and 64, 30 and 52 | |
| The longest during it, ms | 2,132, 861, 693 | |
| CPU time for each deposit, ms | 26.7, 20.9, 20.6 | |

The slowest read follows the host's load. We took no profile, and suspect [the steps that all 38 nodes take at once](../burst-of-deposits.md#the-block-that-held-everything-up) after a block.

## What came later

Three changes to the coordinators followed these runs, and were not timed: [a lower floor for a payout's bid, and new bids for stranded consolidations](attack-speed-work.md), and [the start of the leader's turn](../stormy-backlog.md#the-ceiling-made-backups-step-in).
`scripts/large-recycle cold` now switches consolidation off. [A later check](final-speed.md) answers the two open questions above.
