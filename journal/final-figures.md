# The final figures

These are all the runs behind [docs/performance.md](../docs/performance.md), on **4a0445d1**. [The scripts](prototypes/final-figures.patch) have every command, and count the files of all builds by one rule.
The thousand nodes are [recorded elsewhere](power-loss-and-regions.md#both-questions-again-at-4a0445d1).

## The hard hour

`larkspur bench hard-hour --epoch-blocks 300 --seed SEED` ran in the order below, alone on a virtual machine with 32 AMD EPYC cores, with its files on ext4. Each build ran its own lab. On each seed the three scenarios' events had the same hash.
All nine runs finished, and every promise held. The host had other tenants, and the cores waited for it for 7 to 18% as long as they ran.

| Seed, withdrawals | Build | First block, % | Expected, % | Late payouts | Wait: p99, longest | Signing wait: mean, p99, longest, ms | Recording wait: p99, longest | Recycle: blocks, vB | Payouts over the market |
|---|---|---|---|---|---|---|---|---|---|
| 9101, 9,965 | 82c7562 | 96.38 | 97.99 | 8 | 2, 2 | 122, 270, 331 | | 7 | 1.06 |
| | 4e7d5a0f | 99.21 | 98.86 | 2 | 1, 2 | 71, 1,206, 1,276 | 4, 7 | 4, 300 | 1.06 |
| | 4a0445d1 | 98.51 | 99.49 | 2 | 2, 2 | 31, 59, 113 | 3, 4 | 5, 295 | 1.07 |
| 9102, 9,989 | 82c7562 | 98.73 | 97.28 | 5 | 2, 2 | 166, 514, 610 | | 7 | 1.09 |
| | 4e7d5a0f | 99.14 | 99.40 | 3 | 1, 2 | 36, 125, 125 | 2, 7 | 4, 295 | 1.06 |
| | 4a0445d1 | 99.20 | 99.44 | 3 | 1, 2 | 33, 77, 82 | 3, 8 | 4, 295 | 1.08 |
| 9103, 10,120 | 82c7562 | 97.56 | 97.73 | 10 | 2, 2 | 137, 327, 394 | | 8 | 1.09 |
| | 4e7d5a0f | 99.15 | 99.26 | 3 | 1, 2 | 44, 118, 665 | 2, 5 | 4, 297 | 1.08 |
| | 4a0445d1 | 99.12 | 99.40 | 4 | 1, 2 | 36, 88, 122 | 3, 5 | 4, 296 | 1.09 |

The expected share keeps a run's signing waits and [draws Basalt's blocks anew](first-block-luck.md#how-much-is-luck). Block space allowed 4a0445d1's recycles four blocks each, and we did not trace why the first took five.

| Build | Length, s | CPU with Basalt, s | Peak memory of a device, MiB | Of a member | Of a producer | A device sends, KiB/s |
|---|---|---|---|---|---|---|
| 82c7562 | 285, 315, 253 | 1,177, 1,281, 1,131 | 61, 66, 64 | 49, 50, 51 | 46, 48, 47 | |
| 4e7d5a0f | 266, 315, 263 | 1,500, 1,589, 1,518 | 61, 61, 63 | 52, 54, 53 | 49, 48, 51 | 237, 203, 218 |
| 4a0445d1 | 282, 354, 255 | 1,008, 1,114, 1,007 | 63, 63, 68 | 59, 57, 60 | 53, 52, 54 | 193, 166, 208 |

## At real speed

Up to three of these ran at once on three cores of a busy machine, with their files in memory. We chose new seeds whose Basalt blocks let a run end within the hour. Each command begins with `larkspur bench`, and has `--speed 1 --keys 200 --share-derivations`.

| Run | Verdict | Withdrawals timed | First block, % | Mean signing wait, ms | Seals in round 0 | Recycle, and what block space allowed |
|---|---|---|---|---|---|---|
| `five-regions --nodes 5 --seed 9316` | held | 420 | 100 | 1,131 | all | 4, 4 |
| `whole-recycle --nodes 20 --proxy-delay-ms 500 --seed 9335` | held | 741 | 100 | 2,650 | all | 4, 4 |
| `whole-recycle --nodes 4 --device-operation-ms 100 --seed 9320` | held | 975 | 100 | 651 | all | 5, 4 |
| The same with seed 9313 | **stopped** | none | | | | |

On seed 9313 the processes that fail held exactly half of the first committee's weight, since an election of 120 blocks is a small sample. Seals stopped, as they must, and the status named that cause. We ended the run after 25 minutes, with nothing broken.

These presets hurry both chains once the recycle is over, and do not time the withdrawals of that part. Behind the proxy, 40 of those missed a block.
