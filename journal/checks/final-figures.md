# The final figures

These are all the runs behind [docs/performance.md](../../docs/performance.md), on **4a0445d1**. [The scripts](../prototypes/final-figures.patch) have every command, and count the files of all builds by one rule.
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

## The hostile hour

The builds took turns on nine cores, while the runs of the next two sections had the other 23. A star marks the two turns in which the host was overloaded: our cores waited for it for 1,536 and 1,091 s, against under 10 s in the others.

A run had to end within nine minutes. So the pools rushed through an idle first epoch, and the peak lasted one hour. Once every withdrawal was paid and 99% of the UTXOs were swept, `hostile_pair.sh` mined an extra Basalt block every 3 s.
It began earlier if time was short, which happened in 4a0445d1's second run with 1,862 UTXOs left. That can change the recycle's figures, but no wait. All six runs finished, and every promise held.

| Seed, withdrawals | Build | First block, % | Wait: p99, longest | Signing wait: mean, p99, longest, ms | Payouts over the market | Recycle: blocks, vB | CPU, s | A device's peak, MiB |
|---|---|---|---|---|---|---|---|---|
| 9201, 2,529 | 4e7d5a0f | 13.76 | 2, 2 | 17,262, 44,818, 45,218 | 3.74 | 9, 422 | 1,409 | 72 |
| | 4a0445d1\* | 100 | 1, 1 | 314, 1,244, 2,327 | 1.12 | 6, 288 | 1,281 | 65 |
| 9202, 2,480 | 4e7d5a0f\* | 4.03 | 2, 2 | 65,438, 153,202, 153,552 | 4.73 | 8, 565 | 1,907 | 76 |
| | 4a0445d1 | 98.87 | 2, 2 | 240, 1,000, 1,014 | 1.38 | 6, 318 | 1,717 | 76 |
| 9203, 2,473 | 4e7d5a0f | 9.18 | 3, 3 | 17,482, 56,331, 56,681 | 4.19 | 8, 621 | 1,579 | 65 |
| | 4a0445d1 | 97.90 | 2, 2 | 159, 963, 1,357 | 1.12 | 4, 289 | 959 | 63 |

Seed 9202 has a Basalt block that took five times the usual interval, and [long blocks raise the fee](../stepping-in.md#where-each-row-stands). In a rehearsal on three starved cores, a slightly earlier build took 483 vB a UTXO.

## Peaks and a large recycle

Only 4a0445d1 played these, on six to ten cores each, with the same extra blocks at the end. After each slash come the ideal payer, and then the same without the empty blocks of a reorg.

| Run | Seed | Verdict | First block, % | Mean wait | p99 | Payouts over the market | vB | Recycle | CPU, s | Blocks lost on average, by cause |
|---|---|---|---|---|---|---|---|---|---|---|
| `hard-hours` | 9201 | **three checks broken** | 42.53 | 2.322/1.346/2.174 | 5/3/5 | 1.19 | 269 | 20/9 | 1,033 | reorg 0.85, signing 0.12, full 0.01 |
| | 9202\* | held | 78.97 | 1.244/1.132/1.208 | 3/2/3 | 1.17 | 281 | 23/9 | 970 | reorg 0.08, signing 0.01, sealing 0.01 |
| | 9203 | held | 79.76 | 1.339/1.108/1.315 | 4/2/4 | 1.19 | 250 | 15/9 | 752 | reorg 0.22 |
| `worst-hour` | 9201\* | held | 11.79 | 2.635/2.212 | 4/4 | 1.08 | 281 | 9/4 | 789 | costly payout 0.37, full 0.05 |
| | 9202 | held | 35.26 | 1.778/1.715 | 3/3 | 1.08 | 313 | 8/4 | 485 | full 0.06 |
| | 9203 | held | 11.62 | 3.860/3.800 | 6/6 | 1.10 | 258 | 5/4 | 627 | full 0.06 |
| | 321, which had missed before | held | 29.85 | 2.405/2.267 | 4/4 | 1.12 | 274 | 5/4 | 493 | sealing 0.07, signing 0.05, full 0.01 |
| 24,000 UTXOs | 9201 | held | 100 | 1/1 | 1/1 | 1.07 | 260 | 8/8 | 350 | |
| | 9202\* | held | 100 | 1/1 | 1/1 | 1.16 | 244 | 8/8 | 473 | |
| | 9203 | held | 100 | 1/1 | 1/1 | 1.08 | 284 | 9/9 | 391 | |

The recycles of 24,000 ran at 20× speed, and the earlier ones at 60×, so they do not show a gain. In the second of the hard hours, the extra blocks began with 2,903 UTXOs left.

### The run that failed three checks

In the hard hours of seed 9201, the lab called `one_committee`, `nothing_stranded` and `books` broken. The other checks held. We have only each verdict's first line and the last line of progress, since the machine kept no files.
That line had all 41,556 withdrawals paid at height 609, two blocks before the second election could be seated. The verdict counted two committees.

We infer that our script caused it. The lab stops Basalt's miner, takes a node's closing state, and reads Basalt's chain some seconds later. The script's blocks ignore that stop.
A handover that it mined in between would go to a set that the closing state lacks, leave every UTXO at an old address, and change the books. Those are exactly the three checks.
The lab waits for an elected committee before it ends, but not for the renewal that follows a void election. With 40% of the hashrate down, the second election is likely to be void.

We staged that on 4a0445d1 with four devices, two producers and an epoch of 100 blocks. Three fifths of the hashrate left at the start, and the last event paused a device at height 104, which slows the lab's end.
**With an extra block every 0.4 s, exactly those three checks broke,** the first with "coins went to epoch 1, which never took office". Without extra blocks, every promise held. For the large run it remains an inference, and we did not repeat that.

Ten earlier tries had no void election. Nine passed, and in at least two of those our loop had mined nothing. The tenth ended before its election closed, so the oracle did not know the new address and took the handover for a theft.
That second kind of false verdict was also seen independently, with a lab that was made to wait before it read Basalt. It came only in runs that got a late block.
The lab should read Basalt only up to the closing state's height. We left that undone.

## Serving and the network's costs

The manual has these runs' main figures. Those for signed requests are medians of three runs in each turn, which gave these thousands a second:

| | First turn\* | Second | Third |
|---|---|---|---|
| Single requests, 4e7d5a0f | 10.4, 9.8, 6.6 | 10.4, 12.1, 10.2 | 10.0, 10.1, 12.3 |
| 4a0445d1 | 21.6, 20.8, 23.3 | 23.8, 26.3, 24.8 | 24.2, 21.5, 23.4 |
| Batches, 4e7d5a0f | 12.1, 14.5, 12.6 | 12.9, 17.0, 17.5 | 12.8, 11.3, 11.7 |
| 4a0445d1 | 31.6, 34.4, 36.5 | 39.6, 41.5, 42.0 | 40.1, 46.1, 43.5 |

- A read took 86\*, 57 and 69 µs of CPU time, against the release's 170\*, 126 and 158. When a device died, the slowest took 95\*, 86 and 56 ms, against 438\*, 97 and 98.
- We stopped each of the release's three runs of `streams` after 150 s. In a rehearsal it held 4,096 streams in 689 MiB.
- Of the windows with full mempools, only the first had a Larkspur block with 4a0445d1, and the first and third with the release. That flatters the third pair.
- One more run with `--seconds 45` had two blocks in that window, and a device sent 20.5 kB/s. Idle, it sent 9.6 and took 1.2% of a core, and with eager readers 6.8%.
- With 200 producers\* on ten cores, a device took 2.2% idle and 8.1% with eager readers. It sent 320 kB/s with full mempools, where an earlier commit sent 60 on a quiet machine. The requests may still have been spreading, but we did not check.

## At real speed

Up to three of these ran at once on three cores of a busy machine, with their files in memory. We chose new seeds whose Basalt blocks let a run end within the hour. Each command begins with `larkspur bench`, and has `--speed 1 --keys 200 --share-derivations`.

| Run | Verdict | Withdrawals timed | First block, % | Mean signing wait, ms | Seals in round 0 | Recycle, and what block space allowed |
|---|---|---|---|---|---|---|
| `five-regions --nodes 5 --seed 9316` | held | 420 | 100 | 1,131 | all | 4, 4 |
| `whole-recycle --nodes 20 --proxy-delay-ms 500 --seed 9335` | held | 741 | 100 | 2,650 | all | 4, 4 |
| `whole-recycle --nodes 4 --device-operation-ms 100 --seed 9320` | held | 975 | 100 | 651 | all | 5, 4 |
| The same with seed 9322 | **unfinished** | 1,590 | 100 | 603 | all | 2,787 UTXOs left |
| The same with seed 9313 | **stopped** | none | | | | |

On seed 9313 the processes that fail held exactly half of the first committee's weight, since an election of 120 blocks is a small sample. Seals stopped, as they must, and the status named that cause. We ended the run after 25 minutes, with nothing broken.

On seed 9320 the sweeps were signed in 843 s. Seed 9322 reached its time limit after 58 minutes, with nothing broken. All its mined sweeps took the normal leaf, at 713 vB a UTXO, and used the five blocks that they had as well as space allowed.
No two-key leaf had only live members, as we [found later](../bugs/sweeps-by-the-script.md).

These presets hurry both chains once the recycle is over, and do not time the withdrawals of that part. Behind the proxy, 40 of those missed a block.
