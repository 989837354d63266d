# The limits, timed in turn with release 0.4.0

Each workload ran three times with each build, in turn, on a machine of 32 EPYC cores that ran nothing else. The seed was one that no author had used. *Before* is 8185d515, and *after* is 3934e172.
The workloads ran side by side, each on cores of its own, which all of its nodes and its client shared. Their entries describe them: [outages](../a-block-costs-what-it-holds.md#the-workloads), [the price](../mined-count.md), [the burst](../connectors-for-bursts.md) and [streams](../sharing-events.md). Their scripts are not in the repository.

| Workload | Cores | Measure | Before | After | Limit | Target |
|---|---|---|---|---|---|---|
| A split of three days, 15,000 requests waiting | 4 | To a payout, s | 89, 120, 134 | 1.0, 1.0, 1.0 | 0.4 | 3 |
| | | Longest step, s | 3.8, 4.8, 5.2 | 0.06, 0.06, 0.05 | | 0.3 |
| A split with 100,000 on each side | 5 | To a payout, s | 85, 93, 82 | 14.9, 13.0, 10.5 | 5 | 10, **missed** |
| | | Longest step, s | 8.1, 9.5, 8.8 | 2.0, 1.7, 1.6 | | 0.3, **missed** |
| 40,000 unsealed blocks | 4 | To a payout, s | 18.7, 19.4, 21.0 | 6.6, 7.4, 7.8 | 2 | 8 for 78,000, **missed** |
| | | The replica's CPU, s | 15.5, 17.1, 18.6 | 2.6, 3.2, 3.1 | | |
| | | Longest step, s | 0.29, 0.39, 0.35 | 0.37, 0.32, 0.43 | | 0.3, **missed** |
| 369,000 unsealed withdrawals | 4 | To a payout, s | 12.5, 13.2, 14.9 | 16.5, 13.2, 14.0 | 8.7 | |
| 50,000 withdrawals at once | 3 | Blocks, and empty ones | 25 and 8, in each | 16 and 0, in each | 16 | 17 and 0 |
| | | Mean wait from submission, blocks | 11.9 | 8.3 | 8.3 | |
| | | Mean fee over the plain one | 1.51 | 1.66, 1.71, 1.71 | | |
| 10,000 an hour for 72 blocks | 3 | Mean fee over the plain one | 3.18, 3.19, 3.21 | 1.11, 1.11, 1.10 | 1 | 1.05, **missed** |
| | | Mean wait from submission, blocks | 2.12, 2.14, 2.12 | 2.12, 2.13, 2.12 | | |
| 100,000 deposits at once | 9 | Blocks until all are credited | over 53, over 54, unknown | see below, 19, 19 | 18 | 28 |
| 1,800 streams get a full payout | 4 | CPU, s | 77, 102, 95 | 7.1, 8.3, 7.1 | 4 | 8, **missed** in one |
| | | Streams cut | 2,162, 1,668, 1,788 | 0, 0, 0 | | 0 |

Every answer was checked and right, apart from the burst's runs below.

- **We ran 40,000 blocks and not 78,000,** since making those takes too long for six rounds. Twice 7 s misses the target on four cores. The replica computes for only 3 s of the 7, and otherwise waits for a core or for the threads that check signatures.
- **The 369,000 withdrawals gained nothing.** A single run had shown 19 s against 10.3 s, but on other cores and under other loads. The time is that of their signatures.
- **This seed's peak misses 1.05,** where the author's five seeds had 1.003 to 1.039. The model has one draw in eight over that, when Basalt's gaps leave a queue that is really long.
- **A flood pays more than before,** since the queue now stays as long as its fee limit allows. It is paid nine blocks sooner.
- **Release 0.4.0 did not finish the burst** in the 320 s that we gave it, so its answers went unchecked. An independent test had measured 56 blocks.
- **The join was not timed in turn.** [Its entry](../joining-over-a-lossy-link.md) has one run.

The gains were not taken apart here. Each entry has single runs of its changes, but for [those on the signing path](../where-the-time-goes.md#what-we-changed), which were measured together.

## The burst's failed check

**The first run of the new build ended with "withdrawals were not paid once and in order", and we cannot prove why.** All its deposits had been credited. Only its last line was kept.

That check demanded that 1,800 withdrawals be paid in the order in which the script had sent them. We promise the order in which blocks record them. These had no nonces, and a miner takes such requests as they reach it, so the check can fail with no fault. But it would have failed in the same words for a repeat or a gap.

We played the same seed five more times on a crowded machine, and compared the payments with the node's queue too. Each run paid every withdrawal once, in the order of the queue and of sending.

We then looked for a change of order by itself, with a batch of 100 named withdrawals every 0.6 s through a follower, on crowded cores.

| Build | Staging | Runs | Runs in which the queue differed from the order of sending |
|---|---|---|---|
| New | 150 s | 2 | 1, among 23,400 withdrawals |
| 0.4.0 | 150 s | 2 | 0 |
| New | 45 s on one core, with a random node frozen for 0.3 s at each batch | 2 | 0 |
| 0.4.0 | The same | 2 | 1, among 6,400 |

Both times, later requests overtook a group of 64, and every withdrawal was paid once, in the order of the queue. A batch of 100 is gossiped as messages of 64 and 36, which can reach a miner by different paths. That code is the same in both builds.

After the first two rows we had suspected the new mempool. The last row shows that the change of order is old. It breaks no promise, and is the likely cause of the failed check. The API's guide now says that named requests can be recorded in any order, as the wallet's already did.

## The hard hour

`larkspur bench hard-hour --epoch-blocks 300 --seed 9533` ran alone on that machine. *After* has the changes to the signing path and to the cost of a block, but neither the new surcharge nor the further connectors. Other tenants disturbed the third run of 0.4.0.

| Measure | Before | After |
|---|---|---|
| Slowest signing wait, ms | 58, 532, 802 | 239, 89, 61 |
| Its p99, ms | 47, 51, 103 | 59, 62, 52 |
| Its mean, ms | 28, 28, 44 | 31, 30, 29 |
| p99 wait, blocks | 1, 1, 2 | 2, 1, 1 |
| Paid in the first block, % | 99.09, 99.95, 98.01 | 98.61, 99.68, 99.89 |
| CPU, s | 1,085, 1,175, 1,357 | 1,172, 1,199, 1,179 |

Every promise held, and each recycle took the ideal two blocks. **Each new median lies within the old runs' range, so these runs prove no gain.** One misses the target of 120 ms, and we kept no logs to trace it by.
