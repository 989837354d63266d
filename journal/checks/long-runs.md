# Long runs, and the checks that we changed after them

These are the results of the longest test runs, newest first. Those on the final code are in [final-checks.md](final-checks.md). [docs/testing.md](../../docs/testing.md) describes the tools.

## The last runs

These are at **765a2c68**, on one machine of 32 cores, beside each other. Only the wallet's [scan](../bugs/scan-at-a-lagging-server.md) has changed since. The clusters kept their stores in memory.
[promise-check.md](promise-check.md) has the two runs of the outside check at this commit, and [cost-of-the-fixes.md](cost-of-the-fixes.md) the hard hour.

| Run | Result |
|---|---|
| 1,000 nodes at 20× speed, with seed 3803 and shared derivations | The oracle and the checker passed it. 7,329 withdrawals were paid once and in order, and all 760 deposits were credited, through six recycles. 106 nodes were killed, 52 of them wiped, and 104 paused. A silent cut parted 303 from the rest, and then all 15 devices and the 20 members were killed at once. Seals stopped for about two minutes while other work took half of the cores. The run had no probe, so the checker's lines on freshness and streams had nothing to judge. |
| The 37 fault scenarios with `--seed 3811`, and `random-38111` and `38112` | 38 passed. **`all-killed` did not finish:** see 1. |
| `credit-recovered --seed 2901` and `random-29011` | Both passed. |
| Simulation, seeds 1,010,000 to 1,011,999 | All passed. |
| The model with five devices | 6,984,277 states, and every promise held in each. |
| `scripts/fuzz 90`, 13 targets | 2,761,487 inputs, with no panic, hang or broken oracle. The slow targets were not searched deeply: `api` and `replica` had under 10,000 each. |

1. Nothing was paid wrongly, but 1,362 of over 3,000 coins were still to be swept when the lab's two epochs ran out. Four clusters and the simulation shared ten cores, and a sweep of 99 coins took 2 to 10 s to sign, where a Basalt block comes every 6 s.
   The sweeps went on to the end. As a control we played it once on eight cores with no other cluster, and it passed in 114 s. The first result stands.

## The runs before those, at cc0e35d6

| Run | Result |
|---|---|
| The 37 fault scenarios with `--seed 3801`, and `random-1` to `3` | 35 passed. **Five failed the checker,** although the lab passed them. Four were [faults of the checker](tests-that-were-changed.md#an-election-that-closes-after-the-run), and their records now pass. `random-1` showed [a stream that repeated its status](../bugs/stream-repeats-ready.md), which is fixed. |
| Simulation, seeds 1,008,000 to 1,009,999 | **Two failed,** with no wrong payment or answer. 1008756 showed [a device that passed `/readyz` too early](../bugs/ready-while-its-disk-counts-as-lost.md), which is fixed. **1009436 is not fixed:** see below. |

In 1009436, five deposits to an old address were not credited within the calm's 80 Basalt blocks. That run has two hostile devices of seven throughout, and epochs of 25 blocks, so the vault moves about every five Basalt blocks.
Twice the sweep with those deposits was mined in the same block as a handover, and so arrived at an address that had just become old. With a longer calm, which we tried only to find this out, they were credited and every check passed.
It is a delay, and at full length an epoch has 144 Basalt blocks. We changed neither the rule nor the limit then, and [fixed it later](../bugs/sweep-lands-behind-a-handover.md).

## The runs after the testers' finds

Each ran once, on one machine of 32 cores beside other work. None is at the last commit.

| Run | Result |
|---|---|
| 1,000 nodes at b7458199, at 20× speed with seed 3402 and shared derivations | The oracle and the checker passed it. 2,130 withdrawals were paid once and in order, through four recycles. 104 nodes were killed, 51 of them wiped, and 102 paused. A silent cut parted 303 from the rest, and then all 15 devices and the 20 largest producers were killed at once. The run had no probe, so the checker's lines on freshness and streams had nothing to judge. |
| 24 fault scenarios at 10640433, with `--seed 3401` | All passed: those for the emergency, disks, Basalt, deposit addresses, and processes, links and clocks, and `device-replaced`, `hostile-minority`, `recycle-in-flight`, `boundary-reorg`, `small-reserve`, `dust` and `slow-elections`. The others were not played. |
| Simulation, seeds 1,004,000 to 1,005,499, at 14e5a71a | **Two failed,** with no wrong payment or answer. In 1005136 a retired device never became ready, and 1005053 was [a first start after a deadline](../bugs/first-start-after-a-deadline.md). Both are fixed. |
| Simulation, seeds 1,006,000 to 1,006,999, at d5e01fe2 | **Three failed,** with no wrong payment or answer. 1006902 was that first start again, and 1006136 [a fault of the simulation](../simulation.md). **1006557 still fails:** after a power cut only a hostile device held the newest seal, which is [the price of bug 3's fix](../bugs/03-old-disks.md). |

## Fuzzing after the formats went to version 3

`scripts/fuzz` ran all 13 targets under libFuzzer, on cdca1c3 with the first repairs of [bug 18's charge](../bugs/18-gossip-memory.md#gossipsubs-write-buffers) under way. **None panicked, hung or broke an oracle.**
They shared three cores with builds, so the counts are low, and the slow targets were not searched deeply.

| Time for each | Inputs |
|---|---|
| 5 minutes | `transport` 73,138 and `gossip` 60,212 |
| 2 minutes | `replica` 23,499, `policy` 1,416,843, `sessions` 34,754, `books` 462,852, `mempool` 752,348, `api` 50,607, `basalt_rpc` 213,812, `basalt_client` 273,217, `basalt_p2p` 376,654, `decoders` 1,476,642 and `files` 819,330 |

At fe827a39, with those repairs complete, `transport`, `gossip` and `replica` ran for three more minutes, and passed 58,664, 39,017 and 45,443 inputs.

On the earlier code, the simulation's 24 seeds 1,000,006, 1,000,016 and so on to 1,000,236 all passed. They are the first with members that refuse at random, and with several empty disks while a deadline is in reach. The next 41 such seeds passed shortly before fe827a39.

## Nine fault scenarios at ee307282

With `--seed 3301`, four at a time on twelve cores, these passed the lab and the checker, each in its only run: `old-disks`, `wipes`, `emergency-committee`, `emergency-devices`, `island`, `cut-off`, `silent-cuts`, `credit-recovered` and `device-replaced`.
We then stopped the campaign, with four more under way, because the machine was needed.

## 700 new seeds at e42aa271

We ran 700 of the seeds from 1,002,000 to 1,003,999 before the machine was needed. **Five failed,** with no wrong payment or answer, through [a wiped device that said `ready` too early](../bugs/wiped-device-ready-in-an-emergency.md). They pass with its fix.

## 2,000 new seeds at a4afa75

Of the simulation's seeds 400,000 to 401,999, **two failed**, with no wrong payment or answer. In 401190 and 401488 all four devices were up and waited for ever, because one that had never begun counted as a third lost disk.
That is [mended](../bugs/02-empty-disks.md#the-mark-and-the-frontier-checked-independently). The other 1,998 paid 284,581 withdrawals through 67,327 faults.

## The runs after the first fixes of c5b4744's bugs

All of these ran on one machine of 32 cores. [promise-check.md](promise-check.md) has the runs of the outside check, and [cost-of-the-fixes.md](cost-of-the-fixes.md) the hard hour.

| Run | Result |
|---|---|
| 1,000 nodes at b1ff065, at 20× speed with seed 3202 and shared derivations | The oracle passed it: 1,283 withdrawals were paid once and in order. 104 nodes were killed, 51 of them wiped, and 100 paused. A split cut off 303, and then all 15 devices and the eight largest producers were killed at once. The run had no recycle and no probe. |
| 26 fault scenarios with `--seed 3201`, and `random-29011`, at 5196542 | 26 passed. **`credit-recovered` failed,** through [a fault of the checker](../bugs/checker-early-after-deep-reorg.md). |
| Simulation, seeds 0 to 200, at b1ff065 | All passed. |
| The other ten fault scenarios with `--seed 3201`, at a4afa75, two at a time on a busy machine | All ten passed, each in its only run. |

We stopped the fault scenarios at 5196542 to free the machine. The ten that were played later are `fee-limit`, `own-views`, `skewed-clocks`, `withholding`, `rising-recycle`, `changed-minds`, `full-blocks` and the three with pins.
No larger model has been run since the fixes. The newer seeds and the fuzzing are above.

## The check at 3fa6d1a

Commit **3fa6d1a**, checked by someone who wrote none of it. The lab and all 27 lines of the checker judged every run on real processes. The machines were virtual, and their speeds vary.

| What | Result |
|---|---|
| 1,000 nodes on 37 machines in three sites 80 ms apart, at 30× speed, with seed 29001 | Passed. 11,707 withdrawals were paid once and in order, and all 1,076 deposits were credited, 538 of them by address. Two recycles left no UTXO behind but two connectors. |
| The 36 fault scenarios with `--seed 2901`, and `random-29011` to `29018`, two at a time on 8 cores | 42 passed. **Two failed:** see 1 and 2. |
| Simulation, 48,905 seeds from 300,000 up. Some 330 more, mostly long ones, were stopped unfinished. | **Three failed,** with no wrong payment or credit: 308595 and 338351 showed a late forward, and 328489 a fault of the oracle ([bugs.md](../bugs/early-finds.md)). |
| Fuzzing, 31.7 million inputs over 11 targets | No panic or hang in the system. **Two targets' oracles failed** and were corrected, one of them twice ([bugs.md](../bugs/early-finds.md#faults-in-the-tests-themselves)). At 570e57b, 31.2 million more inputs all passed. |
| The model with five devices: 7,188,341 states, 2,493,633 with a liar, and 1,440,974 with a replaced device and one payout | Every promise held. With a replaced device and a liar together it breaks, as the threat model says. |
| The tests in shards on two cores each, at ea99a9a | 1,102 passed. **Two failed,** because [sweeps stalled](../coordination.md#how-many-sweeps-at-once). |
| `random-29101` to `29104` with epochs of 100 blocks, and what that preset lacks: own estimates and mempools, a replaced device, and the three largest pools gone, with `accept_pace` | All passed. In each a new device held the baton, an election was void and members voted, but the run ended before another set took office. |

The thousand ran on 36 machines of 4 cores, with Basalt and the clients on one of 8, and the probe questioned 60 of them. They carried the peak load for 520 blocks, with epochs of 250, 8,000 UTXOs, estimates off by 10%
and mempools 10 s apart. The market went from 5 to 20 sat/vB and back, and Basalt undid two blocks. We paused one machine for 20 s and a site for 15 s, and split the network three times for 25 s, once in one direction only.
The first leader's machine lost its power. Later all 36 did, for 8 s, with the first recycle's sweeps pending, and the probed nodes were ready 10 s after their restart at the latest.

The signing wait had a median of 365 ms. Its maximum was 27 s, during a split that left no quorum. 88.7% of withdrawals were paid in the first block, and none waited more than four. Devices peaked at 129 MiB, and other nodes at 60.

1. `credit-recovered` never resumed. Its one top-up paid the address that the halted nodes showed, and Basalt's next block mined it together with a handover that the reorg had undone. It then lay at a retired address,
   where it does not count until it is swept, and halted nodes sweep nothing. That is the rule, and the runbook says to wait for six confirmations first, which the lab's operators do not. To test this reading we played the file with
   that top-up earlier, and a second one later. The first again left the `deficit` unchanged, and signing resumed after the second. **An operator whose top-up is overtaken by a handover must pay twice.**
   Both judges also complained of credits and of unpaid withdrawals, because the record of Larkspur ends at the halt, before the rewind. All 2,116 saved withdrawals were paid once, and what the lab called repeats were the probe's unsaved ones.
2. `random-29011` did not finish. Four deposits by address waited for a paused Basalt, and then bid 4.1 sat/vB during a dip in a market that ended at 5. Basalt never mined them, and the lab waited for their forward until it gave up.
   That was one block after a handover, so two UTXOs were at the old address, with their sweep in the mempool. The lab's depositors are at fault. All 5,281 withdrawals were paid.
   They now bid at least the closing market whenever a scenario has a dip below it. That change was checked independently, by reading. It changes no judge, limit, timing or seed. A deposit that is made on time bids what it did
   before, to within 0.1 sat/vB, and one that was put off can now be mined, so the vault has more to credit and not less.

Neither run was played again as it stood, and no check was changed. We did not play `all-replaced` or `scenarios/fees`. No run lasted until a set was safe to forget, and the lab's clients never reclaim a deposit.

The late forward and the stalled sweeps were then fixed, in the coordinators and not in any rule that protects money. These long runs have yet to be repeated on that code.

## The check at b78afbc

Commit **b78afbc** has forwards, replaceable devices, recovery from a deep reorg, and the fixes from their reviews. The runs were on machines with 8 cores.

| What | Result |
|---|---|
| The 36 fault scenarios with `--seed 10`, and `random-21` to `24`, under the lab and the checker | All 40 passed. |
| Simulation, 3,000 seeds: the first 300 of each thousand from 42,000 to 51,000 | 2,993 passed, and seven failed. |
| `all-replaced` twice at cbfbd0a, a few fixes earlier, once with 537 more deposits by address, three in four of them late | The oracle and the checker passed both. 98.9% and 99.0% of some 80,000 withdrawals were paid in the first block, with a p99 signing wait of 267 and 182 ms. Every deposit by address was credited within 13 blocks. |

We loosened one check before it. The simulation no longer counts a lone fee output as stranded while a pending sweep burns it whole, since nothing can outbid that. An
independent reading found that too wide, and the exception is gone, because [such a sweep can now be replaced](../bugs/early-finds.md).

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

**One run with random faults failed on an earlier commit and is not explained.** See the end of [bugs.md](../bugs/early-finds.md).

## Seeds with reboots

We stopped the second and third campaigns when the code had moved on.

| Build | Seeds from | Passed | Failed |
|---|---|---|---|
| The first anchor | 2000100 | 584 | 16 stalled, and [pass now](../anchor.md) |
| Its repairs (f00620b3) | 2003000 | 829 | [2004753](../bugs/seed-2004753.md), which is now fixed |
| The segments and thrift (b301f932) | 2005000 | 1,036 | None |
| The hot key | 2007000 | 1,999 | 2008865, which left four UTXOs at old addresses. It had the same cause. |
| Skipped sets in parts | 2100000 | 27 | None. The machine was too busy for the 2,000 that we had planned. |
| Separate signers, amendments and the supply check (3ce20baf) | 2100000 | 1,998 | [2101427 and 2101909](../bugs/seed-2101909.md), by a fault of the harness. No seed raised an alarm about the supply. |
| Spare nonces, sweeps funded ahead and compact blocks (9ee07b99) | 2200000 | 1,999 | [2200682](../bugs/seed-82.md), by late sweeps. It passes with their fix, on which we did not play the other 1,999 again. |

Only the last four had the simulated operators that [override nothing unless the rules leave no other way](tests-that-were-changed.md). Earlier ones could have hidden a recovery that hung.
