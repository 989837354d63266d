# The fault scenarios and a thousand nodes, on the final code

The fault scenarios had not all been played since the store, gossip, roll calls and the coordinator were reworked. No run of 1,000 nodes on one machine had had the probe, and [none](long-runs.md) could be repeated from the repository.
So we played the scenarios once before the nodes' code was frozen, to find what to fix, and everything again afterwards. All runs were on one machine of 32 cores, with their stores in memory.

## After the last fix, at 592e6d06

Each ran once, on release programs. They shared 16 cores, and the machine's load reached 200.

| Run | Result |
|---|---|
| All 38 files of `scenarios/`, and `random-1` to `3` | All 41 passed. |
| `scenarios/long/all-replaced` | It passed, in 1,646 s. |
| `larkspur sim --seeds 2700000..2702000` | All passed, with 278,533 withdrawals and 64,079 faults. The first 400 ran at 418be5be, before the last three repairs. |
| The model, with 5 devices and thresholds of 4 and 3 | Every promise held in 6,984,277 states. |
| `scripts/fuzz 60` | All 23 targets passed, with 6.0 million inputs. That is a fifth of the default time. |
| The 103 scripts that had shown the bugs of release 0.2.0 | 99 were right. Genesis now refuses the set-up of two. One about refused lookups saw a wait of 7 s, and one about statements could not stage its late sighting. Both were right once more on quiet cores, so we suspect the load. |
| The same without their triggers | 100 were right. The others are those two set-ups, and [the redeposit's](../bugs/redeposit-above-the-limit.md). |

**We ran out of time for `scripts/thousand`,** `scenarios/fees`, `scripts/upgrade 0.2.0` and the hard hours of seed 9201.

Earlier, at d0de7d46, nine scenarios on three cores all failed, because [the network began before its start](../bugs/network-begins-before-its-start.md). Sixteen on 16 cores passed.

## Sixteen of them at b0c8a940

We played the first sixteen by name, from `address-burst` to `fee-limit`, once each, three at a time on nine cores. All passed, so `address-burst`'s failures below did not recur. We stopped there, with three more under way, because the machine's load had reached 200.

## A part of them again, at 6dbef38f

Nobody had played the scenarios since the peers, the sync and the planner changed. We played eleven once each, with seed 1, on release programs and three cores. Other work shared those cores, and the machine's load reached 270 around the two failures.

**Nine passed and two failed.** `wipes`, `cut-off`, `island`, `all-killed`, `old-disks`, `reboots`, `silent-cuts`, `changed-minds` and `rising-recycle` passed.

**`recycle-in-flight` failed by the checker's fault.** It called a handover and its committee unelected, while the lab's own judge passed the run. The lab had cut the final chain at block 359, one short of an election, and wrote `end` 5.2 s after that block.
Since [it reads the books first](../bugs/lab-reads-two-moments.md), `end` no longer marks the cut. The winners took office in between, and Basalt accepted the handover 1.6 s before `end`. Nine nodes named its address.

The checker now ends the run at the first status that shows a block beyond the final one, if that comes before `end`. A higher tip from before the final block does not count. With that, all 30 checks hold on the same record.
`test_the_run_ends_as_soon_as_a_node_shows_a_block_after_the_final_one` tests the rule. It would be more exact for the lab to record the moment of its cut, which would also serve a run without the probe.

**`address-burst` failed because sweeps starved.** Nothing was paid wrongly, but 47 coins worth 794 BTC were still at old addresses when the baton had reached epoch 4. The logs show one sweep, of one input, which took 13 s.
Forwards took up to 63 s, and four devices each signed the same one by the script. That build signed both [at a tenth of the usual share](../bugs/suites-starve-the-sweeps.md) of a busy processor, which is the likely cause.

We then went on with a test build of b3795298, which gives sweeps an equal share, on five cores. `corrupt-store` and `basalt-reorgs` passed. **`address-burst` failed there too,** at a load of 125 to 170.
Sweeps now flowed, but nodes often did not answer. The lab gave up with 3,641 of 5,986 deposits forwarded, and the output of a recent forward unswept.
As a control we played it once more at a load of 40 to 100, and it passed in 305 s. That points to overload, but no run had idle cores, and both failures stand.

These were not played: `address-deposits`, `basalt-down`, `boundary-reorg`, `credit-recovered`, `credit-undone`, `device-replaced`, `dust`, `emergency-committee`, `emergency-devices`, `fee-limit`, `full-blocks`, `full-disk`, `hashrate-quits`, `hostile-minority`, `members-offline`, `members-replaced`, `overload`, `own-views`, `pins-hostile`, `pins-rising`, `pins-steady`, `skewed-clocks`, `slow-elections`, `small-reserve`, `withholding` and the random ones.

## The last results, at e775409b

Each ran once, beside builds and other tests. The nodes have changed once since, in how they count the memory of messages (b540e4f5).

| Run | Result |
|---|---|
| `scripts/thousand --seed 5612` | The oracle and all 30 lines of the checker passed it, in 504 s. **Its first three faults were [shorter than planned](#the-first-faults-came-late).** |
| The five scenarios that [had failed](#the-first-results-at-8d8a3175), again with `--seed 5601` | All passed. `fee-limit` was the new file. |
| The other 34 files of `scenarios/` and five of `scenarios/fees`, with `--seed 5602`, and `random-1` to `3` | All 42 passed. |
| `larkspur sim --seeds 2300000..2302000` | All 2,000 new seeds passed. They paid 282,122 withdrawals through 64,574 faults and 8,619 recycles. |
| `overload` again, at b540e4f5 | It passed. |
| The day of `scripts/exchange-day`, on a release build of b540e4f5 | It passed. 20,000 deposits and as many payments took 461 s, while workers were killed 461 times and their node 31 times. |

We did not play `scenarios/long`, for lack of time.

The thousand paid 5,577 withdrawals once and in order, credited all 255 deposits, and moved 1,145 UTXOs in a recycle of three Basalt blocks. The checker judged 214,894 answers for freshness, from all 1,000 nodes.
The first block took 96.9% of the withdrawals, and the second all the others. The median signing wait was 390 ms, and the longest 37 s, in the split that left no quorum.
After all had rebooted, the median node was ready in 7.9 s and the last in 10.8 s. Devices peaked at 94 MiB and other nodes at 57. The nodes used about 19 cores.

## The first results, at 8d8a3175

We played the 38 files of `scenarios/`, `random-1` to `3`, and `jump` and `steady-500-many-coins` of `scenarios/fees`. The files had `--seed 5601`. Four or five runs shared twelve cores with builds and tests.
The other four files of `scenarios/fees` were stopped or not begun, because the machine was needed.

**38 passed, and five failed.** None made a wrong payment.

| Scenario | Complaint | At fault |
|---|---|---|
| `credit-recovered` | A wiped node said `halted` after the seal that ended the halt. | **The node.** |
| `fee-limit` | The run came nowhere near the limit. | The scenario. |
| `small-reserve` | A payout was for nothing. | The checker. |
| `device-replaced` | A payout went to no set that took office. | The lab's record. |
| `fees/jump` | An account's balance was wrong, and saved withdrawals were lost. | The probe, which outlasted the run. |

### An alarm outlasted its seal

A node that syncs from an empty disk through an old recovery raises `credit_undone` on its way, since its chain has a credit that Basalt lacks. The alarm ended only once the books held the *newest* sealed credit.
But the books of such a node trail its seals, because they need each committee before they can follow the baton. This node had sealed block 749, a hundred past the seal of the rewind, with its books at Basalt's block 20 of 27, and still said `halted`.
That lasted 0.2 s. With a longer history it would last longer, and ask an operator to look into a loss that was settled long ago.

The alarm now also ends when a newer seal has rewound the credit that raised it, unless the books show that the newest sealed credit is undone too. That seal takes the operators of both layers, and it leaves the node as a restart would.
`the_seal_of_a_rewind_ends_the_alarm_at_a_node_whose_books_are_behind` fails without the change. We first thought of ending the alarm at any newer sealed credit, but that would let [a false halt](../bugs/false-halt-outlasts-the-repair.md) come and go.

**That fix had a hole, which an independent reading found.** A recovery can take several rewinds. Once a seal had rewound the first credit, a second reorg could lift the halt while the node read it, although earlier credits were still undone.
The node now remembers the credit that it last saw undone (72c3b402), and `a_second_reorg_does_not_lift_a_halt_between_two_rewinds` tests that.

### Four hostile devices no longer reach the fee limit

`fee-limit` must show that payouts use two thirds of their 100,000 sat. They used 3,726, because honest devices now [refuse needless fees](../../docs/signing-policy.md#what-devices-also-refuse). Every promise held, but the limit was not tested.

We tried five hostile devices and then fifteen. Both stopped the seals within a minute, as they may, and we ended those runs. The file now keeps its four hostile devices, its traffic and its limit, and the market doubles from 1,200 s to 6,000 s.
With the same seed and binary, payouts used 96,546 sat, waited, and went on when the market fell. What the scenario no longer shows is the limit stopping hostile devices alone. The simulation and the tests of custody cover that.

### The checker had an older rule for prices

A payout raised the price by 46% and did nothing else. The policy allows that for a rise of more than 2/5, and has said so since before the release. The checker wanted a half, and it accepted a fall to 5/8 where the policy wants a half.
It now has the policy's two bounds, with a test on each side of each. So it is looser for rises and stricter for falls. The same record passes.

### A handover as the lab stopped

Larkspur runs on while the lab reads the books. An election closed in that time, and Basalt accepted its handover 69 ms after the lab wrote `stop`. The checker [leaves out such a handover](tests-that-were-changed.md#an-election-that-closes-after-the-run) only if a node
has reported its address, and it ignores answers from after `stop`. Eight nodes named that very address to the probe within the next second.

We left that rule alone. The lab now pauses Basalt, then asks a node for its committees, and writes them into the history if there is a new one. The old record cannot be mended, and stays failed.

To try this we played five small networks with epochs of 14 and 24 blocks. Two recorded such a line, and one of those showed a second gap: an election that closed before the end, and whose winners took office after it.
For a transaction that Basalt accepted after the end, the checker now takes any node's word that the set is in office. It still derives that set from the election. That record then passed.

### The probe was priced out until the end

The probe offered at most 200,000 sat for a withdrawal, and the jump took the fee to 1,600,000. Some 140 of its requests waited until the backlog was nearly paid. The last 22 were recorded after the lab had read the final chain, so both judges took them for lost.
The balance that the oracle expected is exactly the one that nodes had stated before those 22. The probe now offers a 100,000th of its balance if that is more. No judge changed.

That run, on starved cores, also had Basalt reject 144 payouts as replacements. In the first of them, which we read, a signature took up to 4 s, so several devices coordinated at once and bid the same.

### Seen, and not changed

In `device-replaced`, 2,441 withdrawals waited from Basalt's block 9 to 21. Its epochs last two Basalt blocks, and four times the sweep with most of the vault was mined together with the next handover, and so arrived at an old address.
[Seed 1009436](long-runs.md#the-runs-before-those-at-cc0e35d6) had shown that for deposits. At full length an epoch has 144 Basalt blocks.

## How the thousand nodes are staged

`scripts/thousand` has 15 devices, 20 pools and 965 small producers carry the peak load for 7,500 s of chain time. Before the election, a tenth of the small producers are wiped, another paused, and another rebooted onto old disks, each with some signers.
A third of them are then cut off silently, and a fourth tenth is wiped with the leader and the heaviest pool. As the new set takes office, all 1,000 machines reboot, a fifth of them onto old or empty disks. Then the network splits in half.

| Choice | Why |
|---|---|
| 20× speed | With 250 nodes a small producer used 1.6% of a core at 20×, and 1.4% at 10×, over 15 s. So a lower speed would make the run longer and hardly lighter. |
| The probe asks the 35 signers as usual, and every other node every 5 s. | The usual rate takes a quarter of a core for 35 nodes, and the probe is one Python process. |
| Deposits stop at 3,600 s. | A credit takes seven Basalt blocks, which the run would otherwise spend idle at the end. |
| A run also fails if the baton never moves, or if any node does not answer the probe after the last fault. | Neither judge demands that a node comes back. |

A trial with 60 nodes passed at 8d8a3175, with seed 5610.

### The first faults came late

The lab asked each node in turn whether it was up, and with 1,000 it finished 83 s after the chains had begun. The requests and faults that were due by then fired back to back.
So the first wiped tenth was away for about 6 s instead of 15, the pause lasted about a second instead of 20, and the old disks were under half a minute old instead of 50 s. All the later faults ran in full, and the split lasted 35 s.
A trial with 250 nodes had begun late too, and we overlooked that.

The lab now asks all nodes at once (f0f9f7ea), and with 250 nodes it then began on time. We have not played the thousand again since.
