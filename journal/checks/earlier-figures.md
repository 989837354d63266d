# Earlier figures

[docs/performance.md](../../docs/performance.md) holds the figures of one commit, and defines the terms. These are from before it, each with its commit and command.
The harder cases, the recycles of 80,000 UTXOs and more, reads after a long history, separate signers, deposits and the year of history have not been measured since.

## Hostile signers, peaks and large recycles

    SEEDS="311 312 313" scripts/rows "hostile-hour --nodes 8 --keys 200 --share-derivations --speed 20 --epoch-blocks 240 --hours 1.6"

That command plays three seeds side by side, with 23 processes each. We measured **09e80be7** on 32 cores that ten runs shared, and the five regions on **e47ff1e6**. Every promise held in the hard hours and the worst hour.
The hostile hours were stopped at a time limit, with none broken but before they had finished. A figure after a slash is [the ideal payer's](../../docs/scenarios.md#the-ideal-payer), or what block space allowed.

| Run | Target | Three seeds | Result |
|---|---|---|---|
| The hostile hour, as above | 97% in the first block | 98.96, 98.81, 99.98 | met |
| | Payouts pay 1.3 times the market | 1.20, 1.19, 1.34 | met on average, **missed** in one |
| | 330 vB for a swept UTXO | 241, 291, 335 | met on average, **missed** in one |
| `hard-hours --speed 60 --epoch-blocks 300`, from seed 321 on | The ideal's p99 + 1 | 3/2, 3/3, 3/2 | met |
| | The ideal's mean + 0.15 | + 0.13, + 0.13, + 0.21 | **missed** in one |
| `worst-hour --speed 60 --epoch-blocks 160`, likewise | The ideal's p99 + 1 | 5/3, 4/4, 5/5 | **missed** in one |
| `hard-hour --nodes 5 --speed 8 --epoch-blocks 70 --hours 0.6 --regions 5 --round-trip-ms 300` | 99% of seals in round 0 | 100, 100, 100 of those sampled | met |
| | A mean signing wait of 1.5 s | 1.09, 1.11, 1.09 | met |

The hard hours stage a reorg of Basalt with two empty blocks, which the ideal payer uses and no real one can. An ideal payer without them has our p99 in each run, and a mean at most 0.03 lower.
Payouts [bid ahead](../../docs/signing-policy.md#the-allowance) of that rising market, and paid 1.2 times its rate. In the first seed of the worst hour, payouts were not signed in time, and we do not know why.
At real speed, two runs of `five-regions --nodes 5 --keys 200` on **4cb5b7f1** had mean signing waits of 1.17 and 1.25 s, and paid everything in the first block. In each, one seal of about 190 needed another round.

[The journal](../peak-hours.md) has more runs, and their causes.

### Large recycles

    larkspur bench whole-recycle --outputs 80000 --nodes 8 --keys 200 --speed 60 --epoch-blocks 560 --hours 7 --share-derivations --seed 4211

That command recycles during the hard hour. We measured the changes of **93a36387** on 32 cores that twelve overlapping runs shared, and every promise held at each run's end. [The journal](../funding-ahead.md) has the runs.

| UTXOs | Target | Each run | Result |
|---|---|---|---|
| 24,000 | Within 15% of what block space allows | 9/9, 10/9, 13/9, 8/8, 8/8, 9/9 | **missed** in one |
| | A p99 of 1 block meanwhile | 1, 1, 2, 1, 2, 1, with 98.2 to 99.8% in the first | **missed** in two |
| 80,000 | Within 15% | 27/25, 22/22, 31/28 | met |
| | A p99 of 1 block meanwhile | 2, 2, 1, with 98.7 to 99.4% in the first | **missed** in two |
| 1,000,000 | 256 MiB for a device | 241, from its start through the first quarter of `bench recycle` | met that far |
| | At most 11 times the CPU of 100,000 | 8.2, 10.9, 11.4, 9.7 | met on average |

The last two rows are from a busy machine. The last is `cargo run --release -p ledger --example recycle -- 1000000`, which leaves out signatures and the network.

## A thousand nodes in five regions

    larkspur spread drive hard-hour --epoch-blocks 80 --hours 0.8 --nodes 985 --speed 10 --share-derivations --hosts …

We ran that once on **58308ab1**, [over 11 machines](../../docs/scenarios.md#over-several-machines) in regions 150 to 300 ms apart, with 1% loss. Each device and each large pool had a core to itself. Every promise held.

| Run | Mean and longest signing wait, s | In the first block | Seals in round 0 |
|---|---|---|---|
| The hard hour | 1.79, 3.76 | 94.0% | 87% |
| The same traffic with everyone up, and a region lost at the peak | 1.39, 2.48 | 97.4% | 96% |

A faster clock does not shorten round trips, so at real speed about 0.3% would miss a block. Leaders now get longer on such links, which in a model keeps every seal in round 0. [The journal](power-loss-and-regions.md) has the conditions.

## Harder cases

Each figure is from one run of **47f4ddf**, on 8 cores unless the row says otherwise. The commands are [presets](../../docs/scenarios.md) of `larkspur bench`.

| Case | Target | 47f4ddf | Result |
|---|---|---|---|
| Deriving an address takes a minute: `hard-hour --derive-seconds 60 --speed 40 --epoch-blocks 240` | No payout waits for it. | The longest signing wait was 501 ms. | met |
| The hard hour at 30× speed, with estimates off by 10%, mempools 10 s apart, and 2% of recipients spending at once | p99 of 2 blocks, 95% in the first | 2 blocks, 96.2% | met |
| Ten times the peak load for two hours, during a recycle of 24,000 UTXOs: `backlog` | longest wait of 10 blocks | 7 at 40× speed, 18 at 100× | **missed** at 100× |
| One withdrawal of 80% of 8,000 equal UTXOs: `whale` | 4 blocks | 4 at 30× speed, 8 at 100× | **missed** at 100× |
| [Twice the requests](../overload.md) that four cores can check, with Basalt's limits raised tenfold | Seals and payouts go on, and the excess gets `busy`. | All 49,943 accepted requests were paid. Seals lagged by at most 40 blocks, and nodes were ready 99.6% of the time. | met |
| A recycle at real speed: `whole-recycle --speed 1 --seed 9` | | All were paid in the first block. The p99 signing wait was 107 ms, and the mean 0.013% of the block interval. | |

The backlog and the whale miss at 100× speed for lack of CPU, since eight cores run all the nodes and each checks every request.

## Serving users

    larkspur bench serving reads --speed 15 --nodes 4 --seconds 3 [--node-binary ANOTHER_LARKSPUR]

That command starts a network and a follower on four cores, and checks every answer that its 500 clients get. Five accounts make 30% of the withdrawals. We ran the reads and the signed requests three times on **d2086860**, in turn with release 0.1.0,
on a quiet machine with 32 cores. The reads had ten of them. The streams and the history are from **0e2add83**.

| Part | Figure | 0.1.0 | 0.2.0 | Target | Result |
|---|---|---|---|---|---|
| `reads` | Fresh reads a second | 7,200 to 11,000 | 41,000 to 42,500 | 5 × | **missed**: 4.4 × |
| | Their p99, ms | 73 to 117 | 20, 20, 39 | 30 | met in two runs |
| | The slowest when a device dies, ms | 327 to 338 | 81 to 89 | | |
| | The slowest when one hangs, ms | 392 to 567 | 82 to 94 | | |
| `reads --history DIR` | Reads a second after eight days, at 100× speed | not run | 18,700 to 19,400 | | |
| `streams --speed 40` | Streams held of 10,000, with no event missing | 512 | 10,000 | 10,000 | met |
| | Peak memory, MiB | 128 to 140 | 97 to 99 | 256 | met |
| `submissions --nodes 2` | Signed requests a second, one in a call | 9,600 to 12,100 | 24,500 to 27,200 | 4 × | **missed**: 2.4 × |
| `batches --nodes 2` | The same in batches | 11,300 to 18,300 | 38,200 to 45,100 | 4 × | **missed**: 2.8 × |
| `payroll --speed 1 --nodes 4` | Blocks for one account's 6,000 withdrawals | not run | 7, 7, 7 | 7 | met only at this load and speed |
| | Other accounts' longest wait meanwhile, blocks | not run | 1, 1, 2 | | |
| `seals --cores 2 --speed 100 --nodes 4` | Median signing wait, ms | 19 to 20 | 18 | | |
| | The same while readers flood the leading device | 37 to 47 | 19 | no more | **missed** by 1 ms |

The payroll ran on a busy machine, with 15 withdrawals of other accounts in each block. With 300 it took 11, 9 and 9 blocks, and with 15 at 20× speed an earlier build took 8, 7 and 7. The seals ran once, and the release's are from three earlier runs at 50× speed.

The reads are of requests, accounts, the status and fees. Each waits for a roll call, so 500 clients keep under three of the four cores busy. A single request takes 130 µs of CPU time, of which its signature takes under a third,
so four cores cannot check over 31,000 a second. [The journal](../serving-third-round.md) has what we tried.

## What the network costs

    larkspur bench serving network --seconds 15 [--nodes 200]

These are means over the devices, at real speed on a quiet machine. The network code of **eed3670e** ran three times with 24 producers, and **2fe61afd** once with 200 and `--seconds 12`. The release's figures are from three earlier runs with 24.

| A device | 0.1.0 | 24 producers | 200 producers | Target | Result |
|---|---|---|---|---|---|
| Idle, % of a core | 6.8 to 7.8 | 1.3 to 1.4 | 2.1 | a quarter | met |
| Idle, kB sent a second | 43 to 45 | 11.1 to 11.5 | 20 | a quarter | **missed**, barely |
| Idle, wakes a second | 725 to 759 | 139 to 145 | 188 | a quarter | met |
| An eager reader at every producer, % of a core | 26 to 34 | 7.3 | 7.6 | 8 | met |
| Full mempools, kB sent a second | 292 to 391 | 41 to 48 | 60 | a tenth | **missed**: a seventh |

Devices that are all asked without pause share one rate of roll calls, so those readers' median call took 20 ms with 24 producers and 100 ms with 200. Their figures are from one shorter run of each size on **d2086860**.

## Slow devices

A hardware module takes about 100 ms for each nonce or signature, and makes one at a time. A device measures its own speed and lengthens its timeouts to match, so there is nothing to set.
The metrics `larkspur_key_operation_seconds` and `larkspur_key_operations_total` show that speed and what the key is used for.

    larkspur bench whole-recycle --speed 1 --nodes 4 --keys 200 --share-derivations --device-operation-ms 100 --seed 9

That command plays the hard hour with such devices, at real speed. We ran seed 9 on **810c3d36** and seed 10 on **285b0d85**, on a busy machine, and every promise held. The last row is one run of `whale --outputs 900`.
The simulation is `cargo test -p sim --test network slow_devices -- --include-ignored --nocapture`.

| Case | Limit | Target | Real processes | Simulated |
|---|---|---|---|---|
| Mean signing wait during the recycle | 0.4 s | 1 s | 0.68 s, 0.86 s | 0.46 s |
| Withdrawals in the first block | | 99% | 100%, 100% | 100% |
| Signing the sweeps of 8,000 UTXOs | 13.5 minutes | 30 minutes | 14.3, 14.2 minutes | 14.0 minutes |
| A payout of 721 inputs | 72 s | 190 s | 75 s | 74 s |

An idle device makes nonces ahead for the whole vault, up to 32,768. For 8,000 UTXOs that takes 15 minutes after each start, and without them the last two rows double. A hostile device can double the sweeps' time again.

Each further input adds 0.1 s to a payout's wait, and every replacement signs all its inputs again. So withdrawals wait over a second while a handover of six inputs is pending. [The journal](../slow-devices.md) has the runs.

## Members behind a proxy

    larkspur bench whole-recycle --speed 1 --nodes 20 --keys 200 --share-derivations --proxy-delay-ms 500 --seed 9

That command plays the hard hour at real speed, with every producer behind a SOCKS5 proxy that adds 500 ms each way. In one run of **285b0d85** on a busy machine, all 959 withdrawals made the first block.
The signing wait was 2.7 s on average and 3.7 s at most, so about 0.5% would miss a block in a long run. The recycle took four blocks.

## Separate signers

    larkspur bench quiet --speed 50 --nodes 4 --outputs 500 --keys 200 --accounts 2000 --seed 311 [--separate-signers]

A node and its signer each keep both chains. We ran seeds 311 to 313 on **fb442bdc**, side by side on a quiet machine, with five cores for each network.

| Measure | Keys in the node | Node and signer together |
|---|---|---|
| Peak memory of a device, MiB | 48, 48, 51 | 88, 88, 87 |
| CPU of the whole run, s | 220, 202, 263 | 391, 368, 411 |
| Mean signing wait, ms | 47, 45, 45 | 69, 70, 66 |
| p99 signing wait, ms | 90, 79, 78 | 116, 122, 146 |

## Deposits

    larkspur bench deposits --nodes 24 --speed 250 --seed 2

That command plays a day of payments to deposit addresses. At **41228f2**, forwarding and recycling 6,022 deposits took 789,374 vB, against a target of 900,000. A deposit was credited a
median of 7 Basalt blocks after it was mined, and at most 11, against a target of 14. It takes longer if more than about 1,000 arrive in one block, and took up to 16 in a scenario where a handover met a jump from 5 to 200 sat/vB.

    larkspur bench serving customers burst

That command plays [an exchange](../../docs/customers.md). At **ee605a00**, on 32 cores, 1,000,000 customers had watched addresses 46 and 58 s after the watch was bought, in two runs. That includes about 13 s for its seal, which takes six minutes at real speed.
The exchange's node had four cores, peaked at 77 MiB, and answered over 11,500 single calls a second.

In one burst, 20,000 deposits were each credited once within 35 Basalt blocks, although that node was wiped twice. Another node refused none of 3,307 lookups, of which the slowest took 2.5 s. Seals stayed within 14 blocks of the tip.

## A year of history

    larkspur history write year && larkspur history measure year

Those commands write 1,051,200 blocks, 365 epochs, 50,000 accounts, 5.5 million withdrawals and 2 million deposits, and then run 21 nodes on them. We measured **22ac0ca** on a busy
machine with 32 cores and a warm disk cache. [The journal](../history.md#a-year) says what this history leaves out.

| | After a day | After a year | Target | Result |
|---|---|---|---|---|
| From a restart until ready, s | 0.18 to 0.31 | 0.33 to 0.75 | 2 | see below |
| CPU of all devices for each payout, ms | 331 to 364 | 360 to 385 | 10% more | met: 5% in the mean, within the noise |
| Peak memory of a device, MiB | 49 | 51 | 256 | met |
| Peak memory of a producer, MiB | 49 | 51 | 64 | met |
| The same while it syncs from an empty disk | 53 | 67 | 64 | **missed** |
| Until that node is ready, on 4 cores | 4 s | 17 minutes | 1 hour | met |
| The store, GiB | 0.02 | 7.6 | | |

That commit had another storage engine. We measured today's with [`catch_up.sh`](../prototypes/catch_up.sh) and the script that it calls. The empty node had four cores and its files in memory. No device ran, so a restart is timed to its first answer.
The quiet machine ran **f24b9af4** three times, and twice for the last column. The overloaded one ran the release and the store of **b0d4c3bc** once or twice for each size. A *busy* day has 100,000 withdrawals and 20,000 deposits.

| Days of history | 100, at 4e7d5a0f | 100 | 200 | 400 | 20 busy ones | Target at 100 |
|---|---|---|---|---|---|---|
| Catching up on the quiet machine, s | cut off | 28 to 34 | | | 34, 36 | |
| On the overloaded one, s | 307 | 59 | 94 | 194 | 55, 69 | 10 times as fast: **missed** |
| CPU of its busiest thread there, s | 285 | 30 | 60 | 122 | 27, 28 | |
| Its store, MB | 2,603 | 903 to 922 | 1,812 | 3,808 | 929 to 969 | |
| A store with every seal, MB | 3,653 | about 1,180 | | | | 1,100: **missed** |
| Bytes written for each in its store | 23.5 | 3.6 to 3.8 | 3.6 | 3.8 | 2.9 to 3.3 | 4: met |
| Peak memory, MiB | 57 | 62 to 65 | 64 | 69 | 79 to 82 | 64: **missed** in one run of four |
| A restart, s | 4.2 to 6.0 | 0.2 to 0.3 | 0.2 | 0.5 | 0.2 to 0.7 | 1: met |

The store with every seal had 1,116 MB after a conversion of 18 s, and we estimate the feed of deposits that it then builds.
By a straight line on the quiet machine, five years take about 10 minutes, and five busy years 52 to 54. That is just inside the target's hour, but these histories
[have no references and no strangers' transactions](../replaying-history.md#what-is-left), so expect a new signer on a busy network to need longer.

After a million new accounts no node had used more than 77 MiB at 07de128f, against a target of 128. With syncs of 100 ms at 20× speed, no node lost its readiness. The mean signing wait was then 541 ms in the hard hour at that commit,
and 745 ms on the overloaded machine while 100,000 accounts were opened.
The empty node executes every block, but checks only the seals that it needs and [few old requests' signatures](../../docs/security.md#what-is-guaranteed).
