# The figures of 4a0445d1

These sections stood in [docs/performance.md](../../docs/performance.md), which defines the terms. They are from commit 4a0445d1, shortly before release 0.3.0, and "the release" in them is 0.1.0.
Unless a section says otherwise, the machine had 32 AMD EPYC cores. [final-figures](final-figures.md) has every run.

## Hostile signers, peaks and large recycles

In the *hostile hour*, the hard hour's four devices and six members attack instead of failing. These runs had 23 processes and six to nine cores each, beside other runs.

    larkspur generate hostile-hour --nodes 8 --keys 200 --hours 1 --seed 9201 --out hostile.json
    larkspur scenario hostile.json --nodes 8 --speed 20 --share-derivations --seed 9201 --out results

Both builds played the same files in turn, on seeds 9201 to 9203, and every promise held. To save time, [a script](../prototypes/final-figures.patch) made the first epoch quick and idle.
In every run of this section, it also added Basalt blocks once all withdrawals were paid.

| Measure | 0.1.0 | **4a0445d1** | Target | Result |
|---|---|---|---|---|
| Paid in the first block, % | 13.76, 4.03, 9.18 | 100, 98.87, 97.90 | 97 | met |
| Mean signing wait, s | 17, 65, 17 | 0.31, 0.24, 0.16 | | |
| Payouts' fees over the market | 3.74, 4.73, 4.19 | 1.12, 1.38, 1.12 | 1.3 | met on average, **missed** in one |
| vB for a swept UTXO | 422, 565, 621 | 288, 318, 289 | 330 | met |

The next runs are `larkspur bench` with `--nodes 8 --keys 200 --share-derivations`, on the same seeds. A figure after a slash is the limit: [the ideal payer's](../../docs/scenarios.md#the-ideal-payer), or what block space allowed.

| Run | Target | **4a0445d1** | Result |
|---|---|---|---|
| 10,000 an hour: `hard-hours --speed 60 --epoch-blocks 300` | The ideal's p99 + 1 | 5/3, 3/2, 4/2 | **missed** in two |
| | The ideal's mean + 0.15 | + 0.98, + 0.11, + 0.23 | **missed** in two |
| 25,000 an hour: `worst-hour --speed 60 --epoch-blocks 160` | The ideal's p99 + 1 | 4/4, 3/3, 6/6 | met |
| `whole-recycle --outputs 24000 --speed 20 --epoch-blocks 560 --hours 7` | Within 15% of the limit, in blocks | 8/8, 8/8, 9/9 | met |
| | A p99 wait of 1 meanwhile | 1, 1, 1, with all in the first block | met |

**The first of the hard hours failed three closing checks:** `one_committee`, `nothing_stranded` and `books`. All its 41,556 withdrawals were paid once and in order.
We believe that [our script mined a handover](final-figures.md#the-run-that-failed-three-checks) after the lab had stopped Basalt. Doing that in a small run breaks the same three, but the large run's files are lost. Every promise held in the other runs.

The hard hours stage a reorg of Basalt with two empty blocks, which the ideal payer uses and no real one can. An ideal payer without them has our p99 in each run, and means that are lower by 0.15, 0.04 and 0.02.
Payouts [bid ahead](../../docs/signing-policy.md#the-allowance) of that rising market, and paid 1.2 times its rate.

## A thousand nodes in five regions

    larkspur spread drive hard-hour --epoch-blocks 80 --hours 0.8 --nodes 985 --speed 10 --share-derivations --seed 5612 --hosts …

We ran each row once, [over 11 machines](../../docs/scenarios.md#over-several-machines) in regions 150 to 300 ms apart, with 1% loss. Each device and each large pool had a core to itself. Every promise held, and every seal came in round 0.

| Run | Mean and longest signing wait, s | In the first block | Recycle, blocks | Target: a mean of 1.5 s |
|---|---|---|---|---|
| The hard hour | 1.56, 3.10 | 97.79% | 6/4 | **missed** |
| The same traffic with everyone up, and a region lost at the peak | 1.14, 1.44 | 99.25% | 3/3 | met |

A faster clock does not shorten round trips, so at real speed under 0.3% would miss a block. [The journal](power-loss-and-regions.md) has the conditions.

## At real speed

    larkspur bench five-regions --speed 1 --nodes 5 --keys 200 --share-derivations --seed 9316
    larkspur bench whole-recycle --speed 1 --nodes 20 --keys 200 --share-derivations --proxy-delay-ms 500 --seed 9335

Each of these hard hours ran once, on three shared cores of a busy machine. Every promise held, and each recycle took the four blocks that space allowed.

| Conditions | In the first block | Mean signing wait | Seals in round 0 | Target | Result |
|---|---|---|---|---|---|
| Five regions, 300 ms apart | all 420 | 1.13 s | all 170 | 1.5 s, and 99% in round 0 | met |
| Every producer behind a SOCKS5 proxy that adds 500 ms each way | all 741 | 2.65 s | all 176 | | |

In a long run, those waits would make 0.2% and 0.4% miss a block.

## Slow devices

A hardware module takes about 100 ms for each nonce or signature, and makes one at a time. A device measures its own speed and lengthens its timeouts to match, so there is nothing to set.
The metrics `larkspur_key_operation_seconds` and `larkspur_key_operations_total` show that speed and what the key is used for.

    larkspur bench whole-recycle --speed 1 --nodes 4 --keys 200 --share-derivations --device-operation-ms 100 --seed 9320

That command plays the hard hour with such devices, and ran on the same three cores. Every promise held on seed 9320. We stopped seed 9322 after 58 minutes, with none broken. Its sweeps went by the script, at 713 vB a UTXO, because nine members were down and the others had no aggregate key.

| Measure | Limit | Target | Seed 9320 | Seed 9322 | Result |
|---|---|---|---|---|---|
| Mean signing wait | 0.4 s | 1 s | 0.65 s | 0.60 s | met |
| Paid in the first block | | 99% | 100% | 100% | met |
| Signing the sweeps of 8,000 UTXOs | 13.5 minutes | 30 minutes | 14.1 minutes | unfinished | met in one |

An idle device makes nonces ahead for the whole vault, up to 32,768. For 8,000 UTXOs that takes 15 minutes after each start, and without them the sweeps take twice as long. A hostile device can double that again.

Each further input adds 0.1 s to a payout's wait, and every replacement signs all its inputs again. So withdrawals wait over a second while a handover of six inputs is pending.

## Serving users

    larkspur bench serving reads --speed 15 --nodes 4 --seconds 3 [--node-binary ANOTHER_LARKSPUR]

That command starts a network and a follower on four cores, and checks every answer that its 500 clients get. We ran each part three times in turn with the release, on 10 or 16 cores beside the runs above.
A star marks a time when other tenants overloaded the host.

| Part | Figure | 0.1.0 | **4a0445d1** | Target | Result |
|---|---|---|---|---|---|
| `reads` | Thousands of fresh reads a second | 6.4\*, 11.0, 8.8 | 19.5\*, 43.5, 39.1 | 5 × | **missed**: 4.5 × |
| | Their p99, ms | 133\*, 75, 109 | 81\*, 21, 23 | 30 | met in two |
| | The slowest when a device hangs, ms | 423\*, 561, 582 | 106\*, 107, 118 | | |
| `streams --speed 40` | Streams held of 10,000, with no event missing | did not finish in 150 s | all | all | met |
| | Peak memory, MiB | | 96, 96\*, 99 | 256 | met |
| `submissions --nodes 2` | Thousands of signed requests a second, one in a call | 9.8\*, 10.4, 10.1 | 21.6\*, 24.8, 23.4 | 4 × | **missed**: 2.3 × |
| `batches --nodes 2` | The same in batches | 12.6\*, 17.0, 11.7 | 34.4\*, 41.5, 43.5 | 4 × | **missed**: 3.3 × |
| `payroll --speed 1 --nodes 4` | Blocks for one account's 6,000 withdrawals | not run | 7, 7, 7 | 7 | met at this load |
| | Other accounts' longest wait meanwhile, blocks | not run | 1, 1, 1 | | |
| `seals --cores 2 --speed 100 --nodes 4` | Median signing wait, ms | 23, 62\*, 23 | 22, 89\*, 22 | | |
| | The same while readers flood the leading device | 55, 79\*, 48 | 24, 103\*, 24 | no more | **missed** by 2 ms |

The ratios compare medians. Each read waits for a roll call, so 500 clients keep under three of the four cores busy. A single request takes about 140 µs of CPU time, so four cores cannot check over 29,000 a second. Its signature alone would allow about 90,000.
Beside the payroll, each block had 15 withdrawals of other accounts, and with more it takes longer.

## What the network costs

    larkspur bench serving network --seconds 15

These are means over the devices, with 24 producers at real speed. Each target is a share of the release's figure, but for the readers'.

| A device | 0.1.0 | **4a0445d1** | Target | Result |
|---|---|---|---|---|
| Idle, % of a core | 6.8\*, 6.5, 6.8 | 2.4\*, 1.4, 1.4 | a quarter | met in two |
| Idle, kB sent a second | 41.6\*, 43.5, 41.5 | 10.4\*, 9.9, 9.8 | a quarter | met |
| Idle, wakes a second | 713\*, 737, 698 | 137\*, 138, 140 | a quarter | met |
| An eager reader at every producer, % of a core | 30\*, 26, 28 | 10.7\*, 7.3, 6.7 | 8 | met in two |
| Those readers' median call, ms | 10\*, 10, 10 | 38\*, 21, 30 | | **worse** |
| Full mempools, kB sent a second | 354\*, 221, 373 | 53\*, 25, 31 | a tenth | **missed** in two |

Eager readers wait longer because devices that are all asked without pause share one rate of roll calls. In one starred run with `--nodes 200 --seconds 12`, their median call took 100 ms, and an idle device sent 20 kB a second. With full mempools it sent 320.
