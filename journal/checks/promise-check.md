# The check of the promises

`scripts/promises` runs a network of real processes under load and faults, and judges what its clients were told against the [frozen list](../../testing/promises/PROMISES.md).
[docs/testing.md](../../docs/testing.md#the-check-of-the-promises) describes it. Its author wrote none of the system. This page records every run, the failed ones too. All ran on about eleven cores of a machine that was busy with other work.

## Runs

| Commit | Seed | Acts | Signed requests | Broken promises |
|---|---|---|---|---|
| c5b4744 | 11 | All 15 of the first version | 72,984 | 1, 7, 10, 15, 16, 18, 31, 33, 34, 40 and 58. Of the others 48 held, and 7 were not exercised. |
| 02ccfeb | 3701 | All 15 of the first version | 34,873 | 15, 16, 31, 33 and 34 by bug 3, 7 by bug 52, and 58 by bug 43, none of which was fixed yet. Of the others 52 held, and 7 were not exercised. |
| 02ccfeb | 3702 | None. The harness failed at its start, on a mistake in its firewall rule. | | |
| 02ccfeb | 3702 | `flood`, `basalt_behind`, `silent_cuts`, `power_cut`, `hostile_minority`, `fee_spike` | 23,810 | 15 by bug 27, which was not fixed yet, and 7 by a starved machine. |
| 1a2e675 | 3704 | It was stopped in its fourth act, to make room for a newer commit, and was not judged. | | |
| 9c6e183 | 3705 | `amnesia`, `empty_disks`, `old_disks`, `power_cut`, `silent_cuts`, `basalt_behind`, `mass_amnesia`, `blackout`, `churn`, `emergency` | 35,650 | 60. Of the others 51 held, 2 held in part, and 12 were not exercised. |
| c883dc4 | 3706 | `deep_reorg`, `void_election`, `even_split`, `hostile_minority`, `refusing_signers`, `reclaim`, `emergency`, `hashrate_quits` | 37,968 | 7, by a wait in the recovery. Of the others 52 held, 3 held in part, and 10 were not exercised. |
| a100d79 | 3707 | `outage`, `replace_device`, `churn`, `empty_disks`, `amnesia`, `uneven_split`, `no_quorum`, `deep_reorg`, `flood`, `emergency`, `hostile_devices` | 31,716 | 7, by the same wait. Of the others 54 held, 2 held in part, and 9 were not exercised. |
| a100d79 | 3707 | `deep_reorg` alone, after the change to it that is described below | 4,261 | None. 48 held, 2 held in part, and 16 were not exercised. |
| f77950e | 3710 | `outage`, `replace_device`, `drop_index`, `churn`, `empty_disks`, `amnesia`, `uneven_split`, `no_quorum`, `deep_reorg`, `flood`, `even_split`, `basalt_behind`, `silent_cuts`, `void_election`, `emergency`, `hostile_devices` | 40,491 | None. 57 held, 2 held in part, and 7 were not exercised. |
| a4afa75 | 3712 | All 26 of a whole run | 76,425 | 28, and 60 by the price of bug 3's fix. Of the others 59 held, 4 held in part, and 53 was not exercised. The checks that were added afterwards also find 16 broken in this record. |
| a4afa75 | 3713 | `restored_wallet`, `drop_index`, `clock_jump`, `forgetful_split`, `churn`, `empty_disks`, `lagging_emergency` | 20,018 | 7, 15, 16 and 29. Of the others 45 held, 2 held in part, and 15 were not exercised. |
| a4afa75 | 3714 | `drop_index`, a first `missed_address`, `total_amnesia` | 5,393 | At least 15 to 17, 22, 31 to 34, 59 and 60, by bug 3. No node served its blocks at the end, so the verdicts that need the final chain mean nothing, and two checks failed. |
| 85895ec, debug build | 3715 | `drop_index`, `restored_wallet`, the first `missed_address`, `empty_disks`, `lagging_emergency` | 13,838 | 7, as with seed 3713. Promises 15, 16 and 29 now held. In all 48 held, 2 held in part, and 15 were not exercised. |
| a4afa75 | 3716 | `drop_index`, a second `missed_address` | 3,634 | None. In both early versions of that act the nodes that were cut off refused every request, so it showed nothing. |
| a4afa75 | 3717 | `drop_index`, `missed_address` | 3,467 | 28, five times. Of the others 45 held, 2 held in part, and 18 were not exercised. |
| fa1c3e3, debug build | 3717 | The same, after the fix for promise 28 | 3,832 | None. 46 held, 2 held in part, and 18 were not exercised. |
| d4784a2 | 3714 | `total_amnesia` alone, after the wait for a pending payout's seal | 3,489 | None. 48 held, 2 held in part, and 16 were not exercised. The device whose log we read waited 26 s before it rejoined. |
| d4784a2 | 3714 | `mass_amnesia` alone | 2,613 | None. 46 held, 2 held in part, and 18 were not exercised. |
| e42aa271 | 3719 | All 31 of a whole run | 78,733 | 7, by the price of bug 38's fix, and 60 by that of bug 3's. Of the others 57 held, 3 held in part, and 49, 50, 52 and 53 were not exercised. |
| 14e5a71a | 3720 | A whole run, which broke off after its 14th act, `deep_reorg` | 48,529 | 7, 11, 60 and 61, by a mistake of the harness in that act, and 60 also by the price of bug 3's fix. Of the others 51 held, 3 held in part, and 8 were not exercised. |
| 14e5a71a | 3720 | `drop_index`, and the 17 acts that the whole run had not reached | 46,779 | 7, by the price of bug 38's fix. Of the others 54 held, 2 held in part, and 9 were not exercised. |
| 14e5a71a | 3721 | Nine [mixes of ordinary faults](#mixed-faults-and-a-second-checker), with more kinds of client | 28,879 | 37 and 43, because the judge misread the new clients' calls. Of the others 47 held, 2 held in part, and 15 were not exercised. |
| 14e5a71a | 3722 | `churn`, `empty_disks`, a rougher `deep_reorg`, `blackout` and two of those mixes, with the same clients | 22,531 | None, but the check of 37 failed on the new clients' calls, which left it undecided. 49 held, 2 held in part, and 14 were not exercised. |
| 10640433 | 3724 | All 31 of a whole run | 97,641 | 60, by the price of bug 3's fix. Of the others 60 held, 4 held in part, and 53 was not exercised. |
| b7458199 | 3725 | `deep_reorg` alone, after it was changed to wait for a top-up's address | 4,505 | None. 48 held, 2 held in part, and 16 were not exercised. By the record's times an address was shown at once, so the new wait itself did not run. |
| 841e3218 | 3727 | It was interrupted, and gave no verdict. | | |
| 7c1d386b | 3741 | A whole run, which was stopped in its twelfth act because the CI needed its cores. It was not judged. `power_cut` had broken promise 60 as usual. | | |
| 7c1d386b | 3741 | All 31 of a whole run | 83,534 | 60, by the price of bug 3's fix, and 12, by a wrong expectation in `lagging_emergency`. Of the others 59 held, 3 held in part, and 52 and 53 were not exercised. |
| 0cc8aa7a | 3743 | `drop_index` and a first `undone_handover`, which failed because it asked halted nodes for the committee. Nobody then followed the runbook, so the nodes stayed halted. It was stopped, and not judged. | | |
| b652b5d7 | 3743 | `drop_index`, `undone_handover`, `undone_settlement`, `rolling_wipe` | 23,019 | No verdict. It was stopped during `rolling_wipe` for lack of time. The other acts' live checks had passed: halted signers forwarded the undone payments again, and payments resumed after both reorgs. |
| cfebf306 | 3745 | `drop_index`, `undone_handover`, `rolling_wipe`, `dusty_wipe`, `undone_settlement` | 51,759 | 7, by a halt that outlasted an epoch, and 11, 60 and 61, by one slow node in `dusty_wipe`. Of the others 49 held, 2 held in part, and 11 were not exercised. |
| cfebf306 | 3745 | `drop_index` and `dusty_wipe`, to see which node was slow | | The same wait failed, for the follower alone. The run was stopped during its end, and not judged. |
| 4f8ab576 | 3746 | All 31 of a whole run | 101,350 | 60, by the price of bug 3's fix, and the same wait left 7 undecided. Of the others 59 held, 4 held in part, and 53 was not exercised. |
| cc0e35d6 | 3802 | All 31 of a whole run | 119,552 | 60, by the price of bug 3's fix, and 7, by two void elections while the disk was overloaded. Of the others 59 held, 4 held in part, and 53 was not exercised. |
| 52dc5d54 | 3803 | `drop_index`, the mended `undone_handover`, `dusty_wipe` | 36,957 | None. 48 held, 2 held in part, and 16 were not exercised. |
| 52dc5d54 | 3804 | `drop_index`, `undone_settlement`, `total_amnesia` | 12,006 | None. 49 held, 2 held in part, and 15 were not exercised. |
| 52dc5d54 | 3805 | `drop_index`, `rolling_wipe` | 15,125 | None. 46 held, 2 held in part, and 18 were not exercised. |
| 765a2c68 | 3821 | All 31 of a whole run | 84,191 | 60, by the price of bug 3's fix, and a handover that a reorg undid left 7 undecided. Of the others 58 held, 3 held in part, and 50, 52 and 53 were not exercised. |
| 765a2c68 | 3822 | All 31 of a whole run | 99,809 | 60, by the price of bug 3's fix. Of the others 60 held, 4 held in part, and 53 was not exercised. |

Single acts were also played with seed 3713 on builds between those commits, to rerun a bug's first case, and each bug's file has the result. One of the two runs of `churn` and `empty_disks` **broke promise 61**: a paused device got SIGHUP when the shell
that had started the run ended. That was reproduced with a paused `sleep`, and is no fault of the node. Promise 16 held in both runs.

Seed 3712 was the first run to exercise promise 50, which needs a whole run with an even seed. With its record the judge caught all 27 faults of `plant.py`, and with that of seed 3713 all 33. With the record of seed 3705, the judge caught all 26 faults of `plant.py`.

Seed 3710 was played once, with the tighter check of promise 7 that is described [below](#the-tighter-check-of-promise-7). It did not exercise promises 44, 49, 50, 52, 53, 60 and 65. It left out `blackout`, `power_cut`, `boundary_fork`,
`mass_amnesia`, `old_disks`, `basalt_down`, `hostile_minority`, `fee_spike`, `reclaim`, `refusing_signers`, `hashrate_quits` and the emergency without members. Nothing suggests that `power_cut` would no longer break promise 60.

In that run the baton skipped one set, that of epoch 2, and the judge excused it. The set was in office for 19 s of `churn`, which reorganized Basalt five times meanwhile. Every Basalt block of that time came in the set's first 8 s or within 8 s of a reorg.

Seed 3719 was played once, with a release build, and is the first whole run with the acts and checks that were added after seed 3712. It took 18 minutes. Promises 15, 16, 28 and 29, which earlier runs had broken, held. Promises 50 and 52 need an even seed.
Promise 49 counts only above a quarter of the daily limit, and `fee_spike` reached 1.15 of 5 BTC. `plant.py` was not run on this record, and the run says nothing of later commits.

Seed 3724 was played once, with a release build, and took 24 minutes. Its one complaint is the wait in `power_cut`. Promise 7 held, also in `refusing_signers`, where seeds 3719 and 3720 had broken it. The judge excused three epochs: the baton skipped
the set of epoch 11 in `power_cut`, the void election 18 renewed nobody after `blackout`, and election 37 seated nobody while five devices were dead in `lagging_emergency`. Payments took over 30 s to resume after `missed_address` and `blackout`, where the harness allows
minutes. Other fault tests were using the same disk, but we did not prove that to be the cause. `plant.py` was not run on this record, and the run says nothing of later commits.

Seed 3741 was played to its end once, and took 33 minutes. Its release build was of a draft of 7c1d386b, which differs only in writing one `+=` as a sum. It was the first run with clients that wait 30 s for a new payment's report, as the API now asks,
and with `payments_stay_known`, which found none of 5,849 later answers wrong. Three faults of `plant.py` were planted in its record, among them the new one for that check, and all three were caught.

Seed 3746 was played once, with a release build, and took 32 minutes on a busy machine. It was the first run with the changed `lagging_emergency`, whose six waits passed. `plant.py` was not run on its record or on that of seed 3745, and neither run says anything of later commits.

Seed 3802 was played once, with a release build, and took 39 minutes. `plant.py` was not run on its record. Seeds 3803 to 3805 kept the nodes' stores in memory, because the disk was overloaded, so they say nothing about a slow disk.
They were each played once, and overlapped in part on the same cores. Seed 3803 was the first to play `dusty_wipe` to its end. Its four waves passed `/readyz` after 73, 74, 56 and 76 s.

Seeds 3821 and 3822 were each played once, side by side on separate cores, with a release build. Their acts took 20 and 23 minutes. The nodes' stores were in memory, so these runs say nothing about a slow disk.
`plant.py` was not run on their records, and no second checker read them.

With seed 3743, other work took about two thirds of the cores. In `rolling_wipe` the follower needed 145 s for its addresses, and gave out 5,627 of the 8,000 with a copy. The first two waves took 96 s and 62 s. Seals stopped from the first wave on.
The wiped devices passed `/readyz` although their logs said that they vote nil until a later payout is buried, and the act keeps Basalt paused. That is likely because an emergency had only just ended, so play `rolling_wipe` before `undone_settlement`.
An attempt to judge the stopped run got no Larkspur block from the node that it asked, so its 29 broken promises, which all need that chain or the run's end, mean nothing. The checks that need neither had no complaint, among them `never_stale`, `stays_final`,
`payments_stay_known`, `never_twice`, `no_false_halt` and `deep_halts`.
Neither `rolling_wipe` nor `undone_settlement` has been played on a build from before the fixes, so nothing shows yet that they would catch those bugs.

## What broke

**Promise 60, in `power_cut`.** After every device was killed, 11 came back with their disks, and waited for the other four. They went on, and paid, once five operators had followed the runbook. That wait is the price of the fixes for bugs 2 and 3,
and was among the known issues of release 0.1.0. The frozen promise says that 11 devices are enough, so every run with that act reports it as broken.

With seed 3746 that wait also cost a set its term. Election 25 closed just before the devices were killed, and the 11 were still waiting when election 26 closed 26 s later. Set 26 took office as soon as the operators had acted.
The judge calls promise 7 `undecided` for that, because enough devices were running and none of them was ready.

**Promise 12, with seed 3741.** In `lagging_emergency` the act waited 60 s for each of three withdrawals to be called `pending`, and got only `not_ready`. But Basalt's log shows each in a payout within 6 s, and all three were paid. So the emergency path worked.
The nodes had no word from enough devices that were sure of the newest seal, and answered again once the first emergency payout had six confirmations. The runbook says that of a quorum that is lost in the middle of a seal, although we did not confirm that from the devices' votes.
The act mines only after each wait, so those blocks took it over three minutes. That verdict stands, but the act was wrong, as an independent tester confirmed by reading. A device that has precommitted a seal names its block in each roll call,
and the API's description has said since before the list was frozen that all nodes then refuse to answer. The record had been deleted by then, so its times were not checked again.
The act now demands, within the same 60 s, that a payout in Basalt's mempool pays the exact amount to the recipient, and that a node says `pending`. It accepts `not_ready` in place of that word only for the first three withdrawals, which come before any emergency payout is buried.
Someone else has read that change. It asks more of Basalt than before, and excuses only the refusal that the API describes.

**Promises 11, 60 and 61, with seed 3745.** One wait counts for all three. In the first wave of `dusty_wipe`, a wiped follower still failed `/readyz` after 180 s, so the other three waves were not played. It refused all questions about deposits meanwhile, so no answer was wrong, and no payment was lost.
The system is at fault, since the runbook's 500 payments a second would make that 40 s. A node gives one peer's batch a turn in each tick, even if it has meanwhile checked the same payments for another peer, and a follower's tick is 100 ms.
With 11 devices sending the same list, a trace of its calls to Basalt showed about one batch of 128 in 1.1 s. A script that wiped the same nodes and went on waiting measured 202 s for the follower, and 92 to 99 s for the signers, on a busy machine.
At 94600ce8, where such copies are acknowledged at once, the same script measured 77 s and 61 to 64 s, in one run. The act itself has since passed with seed 3803.

**Promise 7, with seed 3745.** In `undone_handover` the network was halted for 45 s, and the whole term of election 2 fell into that time. Halted nodes seal nothing, as promise 56 and the runbook say, so that set never took office, and the next one did.
The harness is at fault. Its operators spent 30 s of the halt waiting to be asked for a top-up, which that act never needs, and the judge counts a halted network as one with a quorum. The verdict stands, and the judge is unchanged.
The operators of that act now go on as soon as a node awaits either a top-up or its operator, as steps 3 and 4 of the runbook say. No check, limit or fault has changed, and `deep_reorg` waits as before. With seed 3803 the first operator accepted
after 7 s of the halt. So `deep_halts` watches a shorter halt in that act. Someone else has [checked this change](tests-that-were-changed.md#the-operators-of-undone_handover).

**Promise 7, with seed 3802.** Elections 21 and 28 were void and renewed nobody, in `silent_cuts` and `churn`. Their epochs took 58 s and 65 s in place of 24 s, so their winners made under 45% of the usual blocks. The handover to the set before each was not yet buried,
and the rules then renew nobody. The next election's set took the baton in both cases, and nothing was lost or stranded. A quorum was running, so the judge excuses neither, and the verdict stands.
The likely cause is the disk, which other tests shared. At the end of `churn` some task was waiting for it for 60% of the time, and the harness itself needed 220 s for an act of about a minute. We did not measure the disk during `silent_cuts`, where nodes
took up to 5 s to give their status before any cut. The record counts only the cores that other work takes, so it cannot tell a starved disk from a slow node.

A third complaint is only a doubt. Election 49 seated nobody while five devices were dead in `lagging_emergency`. They were started again about a second before its term ended, and the judge leaves any such term undecided.

**Promise 7, with seed 3821.** The baton skipped the set of epoch 3, whose term lasted 23 s in `churn`. The next handover named it, and nothing was lost or stranded. The judge calls that undecided, because other work took about half of the cores.
That work included a small cluster with which we were testing the wallet. But the record points to another cause than the cores:

- A handover to that set was in the mempool 2 s into the term, and was mined at 7 s. Half a second later a reorg undid it, with the two payouts before it.
- Those two were mined again at 19 s, and the handover was not. With their sweeps, forwards and deposits they formed a cluster of 117 transactions and 128 kvB, where Basalt allows 64 and 101 kvB. So Basalt very likely dropped it, although its log does not record such refusals.
- The coordinator at once signed one payout in place of all three, at 3.3 sat/vB. Basalt refused it, because the oldest of them paid 20.8 sat/vB. That coordinator was then killed, and no payout was signed for 11 s. The logs do not say why.
  By our reading, a signer does not pay that much more to replace a payout that Basalt is going to mine.
- A new handover was in the mempool 0.7 s after the block that held the two payouts. It missed a second block by 0.4 s, and the third came only after set 4 had taken office.

So the handover waited for one Basalt block after a reorg, which is minutes of a day's epoch at full length. On a quiet machine the judge would have called the same times a breach, since the frozen promise makes no exception for that wait.

**A halt that the judge overlooks, with seed 3802.** `no_false_halt` ignores `credit_undone` from the first deep reorg to the end of the run. A second checker allowed it only until the calm after that reorg, and found it in 51 later answers.
All came from three nodes that had lost their stores in `churn`, and were reading the old reorg's history. They said `halted` for up to about 80 s, and cleared the alarm unaided as they caught up. The runbook said so before the list was frozen, although promise 59 words no such exception.
Wiped nodes said the same six times with seed 3803, after `undone_handover`. The judge would equally overlook a false `credit_undone` at a node that is up to date, unless it lasted until the calm.

That checker found nothing else in the records of seeds 3802 to 3805. It demanded that the whole queue was paid, that every event named a transaction which paid its withdrawal, and that no list of committees fell behind an earlier one. It also counted a `saved` in an event or a status
as a claim that no later answer may deny, and followed every output of a deposit's transaction, where the judge follows the first. No faults were planted to test it.

**Promises 15, 16, 18 and 40, outside a run.** While `rolling_wipe` was being written, a reading showed that `/readyz` waited for addresses and [not for payments](../bugs/ready-before-its-payments.md). A script with eight real nodes lost a payment in both of two runs at 7c1d386b,
and kept it without the dust. At 99743f24 it kept the payment, and each wiped node needed 53 to 90 s to pass `/readyz` on a busy machine. The act `dusty_wipe` is that case.

**Promise 7, with seed 3702.** The set of epoch 1 never took office. The machine had a load of over 140, and that set's address took 24 s to derive, which is a whole epoch here. The judge does not excuse that, but its complaint now gives that time.

**Promise 7, with seeds 3706 and 3707.** The baton skipped one set. A handover had overtaken the operators' top-up, so payouts waited until its sweep had six confirmations, as the runbook says. With seed 3706 Basalt needed 58 s for those blocks, which is over two epochs here, and would be
an hour of a day's epoch at full length. The judge is unchanged, and `deep_reorg` now mines those blocks at once.

**Promise 28, with seed 3712.** A device was cut off in `old_disks`, and missed the seal that put a new set in office. Twenty seconds after another node had given out the new address, it accepted a withdrawal of 50,000 sat to it, although
its status said `cut_off`. That withdrawal was saved and paid, so its owner lost the money. The node compared the recipient only with the addresses of its own chain. Chance found this, so `missed_address` now does it on purpose.

**Promise 15, with seed 3713.** In `lagging_emergency` five devices were dead, and five of the other ten used a Basalt server that had stalled. Those five were enough for a roll call. They, and the nodes that relied on them, denied 417 times what other
nodes had called saved, and said `ready` with up to 823 saved withdrawals missing. It began before they were cut off, and lasted as long as they were. With one lagging device no answer was wrong.

**Promise 16, with seeds 3712 and 3713.** Nodes that had lost their disks answered `not_found` for payments that still lay at their deposit addresses, and did so until the run ended. That was a known part of bugs 29 and 32.

**Promise 29, with seed 3713.** A restored wallet with no reference paid twice, both for `withdraw all` after a transfer had arrived, and after 1,000 other requests. That was the known part of bug 5.

**Bug 3, with seed 3714.** In `total_amnesia` all 15 devices and most of the weight went back 12 s, out of reach of the other nodes. Six seconds after their start they were `ready` without 602 saved withdrawals, and they sealed a rival history. Once the network was
mended, nodes halted with `conflicting_seals` and `baton_off_chain`, and stayed halted. That is the first of that bug's known cases. But the devices could have told it from a power cut: all that time, Basalt's mempool held a payout that relied on the newest block that they had lost. They now [wait for that seal](../bugs/03-old-disks.md#the-mempool-as-a-witness), and the act broke nothing at d4784a2.

**Promise 7, with seeds 3713 and 3715.** A valid election closed in `lagging_emergency`, and emergency payouts settled its block. Its winners never took office, and the next set did once the devices were back. No quorum could have signed a handover in that epoch, so
nothing was late that could have been on time. The judge excused a missing set only after a void election. Someone else then found that [the judge was wrong](#an-election-that-no-quorum-could-seat).

**Promise 7, with seed 3719.** The baton skipped the set of epoch 36, which was in office from 13 s to 38 s into `refusing_signers`. The next handover named it, and nothing was lost or stranded. The judge excuses the time until 32 s, while six devices refused or restarted.
But two ordinary payouts were signed and mined after that, and neither was a handover. The cause is [bug 38's fix](../bugs/38-handover-restarts-timelock.md#cost), which keeps the baton where it is until every withdrawal from before the deadline is paid.
A header states a Basalt height that has six confirmations, so withdrawals still count as from before the deadline for five blocks after it. The deadline was at height 1905, the backlog was paid at 1907, and the handover came at 1913.
The nodes followed their signing policy, and raised `withdrawal_overdue` meanwhile. Those six blocks would be an hour at full length, and here they outlasted the set. The judge assumes that any payout could have been the handover, which is no longer so.
But a quorum did sign while the vault did not move, and the frozen promise makes no exception for that. So the verdict stands, and the judge is unchanged. The five blocks have since been [fixed](../bugs/new-withdrawals-hold-the-baton.md).

**Promises 7, 11, 60 and 61, with seed 3720.** In `deep_reorg` a seal was all but decided when the nodes halted, and it came just after two devices had accepted the loss. It dropped the branch that held the rewind, and for 0.2 s the
first device showed no loss, until a new block rewound the credits again. The API calls its figures incomplete while a rewind is awaited. The act read that figure anew for each operator, where the runbook says to agree on it first, so six devices accepted 1 BTC of a loss of 2.97.
They rightly stayed halted, and ten elections seated nobody. After the deadline the other devices paid by the emergency leaf, which ended the alarm everywhere. Every saved withdrawal was paid once. The mistake is the act's, and the verdicts stand.

Someone who had not written the act's repair checked it. The old act was wrong: the nodes' logs show that it gave six devices 1 BTC and the other nine 3.97 BTC, where step 4 of the runbook has operators agree on one figure.
The new act is as strict. It keeps the margin of 1 BTC, the order of the layers and every check, and it no longer follows a loss that grows while operators accept. Its one new wait is for the state that `recovers` has already judged.
It was played once alone with seed 3720 at d5e01fe2. No promise was broken, and 56, 57 and 58 held.

In that record the nodes that had accepted the loss halted again for five Basalt blocks, just after they had signed a sweep and before any seal had ended the recovery. That was [later reproduced](../bugs/43-overtaken-top-up.md#the-fetches-checked-independently).

**Promise 7, in the rest of seed 3720.** The baton skipped the set of epoch 22 in `refusing_signers`, as with seed 3719. The deadline was at height 2783, and the payouts up to height 2789 relied on headers that stated a lower one.

## Mixed faults, and a second checker

The runs with seeds 3721 and 3722 used the harness with acts and clients that are not in the repository.

- **Faults.** Wiped nodes were killed again and again while they caught up. Basalt reorganized up to five deep and lost its mempool while coordinators died. Every node was paused through a reorg. Splits changed every second or two. Two halves met only through
  two nodes, and then lost a fifth of their packets. Packets to Basalt vanished for four devices, and then for nine. Six devices lost their disks in turn. Every process was killed three times running. Nodes restarted and Basalt reorganized during an emergency,
  and nodes lost their disks while halted by a deep reorg.
- **Clients.** They made several deposits in one transaction, named several accounts in memos, announced payments to addresses that they had derived, withdrew to deposit addresses, and spent credits before they were sealed.
  They also read the queue, blocks, coins, histories, lists and streams of deposits, and searched by transaction.

The judge takes every search for one by reference, and tells a transaction's deposits apart by output alone. All 507 complaints about promise 37 were searches by transaction, and all six about promise 43 compared two accounts of one output.
The searches by reference were right in both records, and so was each account's final deposit.

A second checker read all four records for what the judge takes on trust. It compared counts, confirmations, events' transactions and the vault's figures with Basalt as it was at each call. It also checked every payout that reached the mempool,
every recorded signature, each payment's exact credit, and that no answer fell behind an earlier one without `Larkspur-Seen`. It found no wrong answer. Two of its checks complained by their own mistakes: one expected the connector in the list of coins, and one
expected the blocks above a saved withdrawal to outlast a deep reorg. No faults were planted to test it. None of the four runs exercised promises 49 and 53.

## Changes to the judge

The harness was rewritten after the run at 02ccfeb. On that run's record, the new judge counts the same cases and complaints as the old one, but for these changes.

- **Promise 15 has no allowance.** The first version gave a seal 2 s to travel. Without that, the same record has 1,187 wrong answers instead of 864.
- **Promise 7 excuses a delay, and only that.** The first version failed whenever the baton skipped a set, even if a fault had taken the quorum away for the whole of its 24 s in office, which promise 11 allows. Now a skip passes only if the set is named
  as skipped, and Basalt mined no block once it had been in office for 8 s with a quorum. An epoch with no set passes only if its election was void, the rules renew nobody, and a quorum was away during it.
- **Promise 1 also covers the depth that blocks show.** Nodes no longer report depth 12 for what is not saved, so the harness reads the blocks of each side of a split itself. A withdrawal that is 12 deep there and has no rival must be paid.
- **Promise 40 no longer has depositors announce a payment** if the node said that it had copied the address.
- **Promise 51 allows a renewal.** A void election may put a set in office only if an earlier set had the same members and weights.
- There are new checks for promises 16, 30, 33, 49, 52, 60, 64, 65 and 66. The list is frozen, so `judge.py` names them.

## Checked independently

The changes to two acts and two checks were compared with the first version, by reading alone.

- **`deep_reorg` mines eight more blocks: accepted.** The old act was wrong in scale. A wait of eight Basalt blocks spans several epochs here, and an eighteenth of one at full length. The judge is the same, and a longer
  wait would still show. The new act had then run only alone. It has since passed with seed 3710, after the same acts as with seed 3707 and `drop_index`.
- **`void_election` mines 18 blocks where it slept: accepted.** It lasts the same 36 s. A renewal needs the last handover to be buried, as it would be in a real epoch.
- **`void_elections` allows a renewal: accepted.** The old check demanded bug 52. The new one accepts the members of any earlier set, but `one_committee` demands the exact set that the rules give. It is stricter about the next valid
  election, which must itself take office.
- **`every_boundary`: the old check was wrong, but the new one excuses more than the list above says.** It does not know when a quorum was away. It excuses the whole of every act that is marked `stops_payments`, until all nodes are ready again,
  and the 8 s after it or after any reorg. That includes `hostile_minority`, `fee_spike` and `uneven_split`, in which a quorum can remain. A set that is skipped during such an act passes if the next handover names it.
  So "held" for promise 7 means that no set was skipped outside those times. That applies to every run before seed 3710.

## The tighter check of promise 7

`every_boundary` now replays the recorded faults. An excuse begins only when no side of the network has 11 devices and over half the weight, when Basalt is killed or leaps ahead, when a deep reorg halts the nodes, or when six devices
start to refuse. It ends as soon as all nodes are ready again, even in the middle of an act. `hostile_minority` and `fee_spike` excuse nothing, since they leave a quorum.

On the record of seed 3710, the acts excuse 194 s where they used to excuse 293 s, and promise 7 holds under both versions. A new fault in `plant.py` skips sets during a split that leaves a quorum. The old check misses it, and the new one catches it. With that record the judge caught all 27 faults of `plant.py`.

Some slack remains. The 8 s after an outage or a reorg are still excused. A quorum counts as away if any set that may have had to sign lacks it, which includes the one before the newest. That excused `uneven_split` with seed 3710, where the side with three devices
had 64 of that set's 126 units of weight. The tighter check has not been reviewed by anyone else, and has not yet judged a run with `hostile_minority`, `fee_spike`, `refusing_signers`, `reclaim`, `blackout` or `basalt_down`.

## The judge after seed 3712

A reading of the judge against the list found that it never looked at a `not_found` for a deposit, never asked again about a final one, and took the counts of a `ready` status on trust. `knows_payments`, `stays_final` and `status_fresh` now do.
The new acts are `lagging_emergency`, `restored_wallet`, `missed_address`, `forgetful_split`, `clock_jump` and `total_amnesia`. Two older checks changed, and both were [checked independently](tests-that-were-changed.md#the-second-review).

- **`every_boundary` no longer blames the system for other work on the machine.** The record now holds the share of the cores that other processes took. A skip that only this share explains makes promise 7 `undecided`, never `held`. On a quiet machine the rule of 8 s is as it was.
  The check is stricter in one way: a skip is wrong at any load if a payout was signed during that set's time in office, outside an outage. Two new faults in `plant.py` cover both cases. No real run has yet been `undecided`.
- **`never_twice` counts a wallet's withdrawals, and not their recipient.** If the wallet signs a second withdrawal, that breaks promise 29 through `wallet_once`, and no longer promises 2, 14, 19 and 24 as well. One withdrawal that is paid twice still breaks them all.

A check that fails on a record no longer stops the others. Its promise is `undecided`, and the run counts as a failure of the harness.

Promise 53 remains unexercised. So does the part of promise 52 in which nodes vote by themselves: in epochs of 80 blocks only a rate that has more than halved is void, and a node never votes for that unasked.

## An election that no quorum could seat

With seed 3713, five devices were dead from 17 s to 71 s into `lagging_emergency`. Election 7 closed at 31 s, and election 8 at 53 s. The first seal after the outage seated set 8, which took the baton, and set 7 never took office.

The judge was wrong to call that a breach of promise 7. A recycle takes both layers, and promise 11 allows a delay while one is below its quorum. Nothing could have moved the vault between those two elections, and it moved once the quorum was back.
To seat set 7 afterwards would only have put the vault in the hands of older winners first.

`every_boundary` now lets a valid election seat nobody in one case: a recorded fault had taken the quorum away before its block was 12 deep, and the nodes were not all ready again until the next election's was. A killed Basalt server, a leap, a halt and devices that refuse to pay excuse nothing here.
It also judges the elections after the last set that took office, but for the newest. Before, it would have missed a network in which no set ever took office again.

Five new faults in `plant.py` are caught in the record of seed 3713. In four of them a set never takes office while only four devices are dead, while the quorum goes a second too late or returns a second too early, or while devices only refuse to pay. In the fifth, sets stop taking office for good.
The same plant with five devices dead for the whole term passes. `every_boundary` holds in the records of seeds 3712, 3713, 3715, 3716 and 3717, which were judged again and not played again.

The rule was then checked independently. The old one did ask for what no network could do, and the five faults are caught. But the new one counted the quorum as gone until all nodes were ready, and that time is up to the nodes.
It passed a planted record in which the devices were started again one second into the term. Such a record is now `undecided`, and only a term with no quorum from end to end passes. The records of seeds 3712, 3713, 3715 and 3717 still do.

## What the judges took on trust

A planted holder that never had the baton passed the oracle and this judge, because both renewed whichever set a header named. Both also believed a handover's `lapsed` flag. All three judges now derive the holder of every block from Basalt, and the flag from who took office.
Our first rule for the flag was too strict: hostile devices can hide a seating from the signers of a handover, who then rightly call that set lapsed. The oracle allows that only if some node really was passed over.

`every_boundary` never judged the newest set, and excused any skip in an outage, even if payouts were signed meanwhile. `no_false_halt` excused `credit_undone` for ever after one deep reorg, and now does so only until all nodes are ready again. The record also notes when other work starves the disk.

Of 56 faults planted in the record of seed 9301, 52 were caught at once. The other four hit an epoch that the run had really broken, so the count of complaints did not rise. Planted in an epoch that got the baton, three are caught.
The fourth gets its complaint too, but also excuses the real one, so `plant.py` still calls it missed. Plant faults only in a record that passes.

## Reboots

With the anchor, no old act made a device cold, so those acts passed without testing recovery. Seven new acts reboot machines. Operators speak only in the three that leave fewer than eight devices warm, since a calm that confirmed any device which asked would hide a recovery that hangs.
For the same reason `power_cut` lost its fallback to the override, and each calm now waits until every device is warm. `cold_devices_wait` checks the other side: no rebooted quorum goes on unasked.

| Seed | Acts | Result |
|---|---|---|
| 9301 | `rolling_reboot`, `power_cut`, `cold_power_cut`, `cold_blackout`, `restored_quorum`, `new_machines`, `cold_emergency` | There were 105 reboots and 13,319 payments. Promises 7 and 101 broke before the first fault, when the baton skipped a set whose address took 25 s to derive. Other work had 59% of the cores. No other promise broke. |
| 9302 | `upgrade` | [The same two broke](../upgrade.md#the-first-full-size-upgrade), and no other. |
| 9303 | A whole run | It was stopped before any node had started, for want of cores. |
| 9304 | `restored_machines`, `total_amnesia` | None broke. It was the first run with an exchange, whose customers pay their own addresses and whose bookkeeper reads each page of the feed at another node. |

All 60 faults of `plant.py` are caught in the record of seed 9304.

## Three parts, and a check for what a record can show

Fifty promises had no check, and no recorded run had a separate signer, an operator's pause, an amendment or a slow disk. One network could not take more. With the reboots its run lasted 34 minutes, and its epochs are too short for promises 52 and 53.
A whole check now runs up to three networks side by side, and the judge adds up their outcomes. Of the 156 promises, 128 have a check, and the other 28 name their tests.

- **`faults`** is the old run without the seven acts of `FORGETTING`, which took 330 s. They moved for the time alone, and had passed where they were.
- **`operations`** begins with the upgrade, and plays those seven with separate signers. Their history is then ten minutes long, where it was eighteen.
- **`elections`** has epochs of 400 blocks, the shortest that are void below 3/4. It takes about five cores beside the others' six or seven each, so only an odd seed has it.

Each run below was played once, on eleven shared cores of a busy machine. Two earlier tries of the new acts, on about three cores, were too slow to use and were stopped unjudged.

| Build | Seed | Acts | Signed requests | First result |
|---|---|---|---|---|
| 58308ab1 | 15602 | A whole run of the old harness, in 34 minutes | 127,802 | None broke. 83 held, 4 held in part, 49 and 133 were not exercised, and 50 had no check. The check of 77 that was added afterwards finds it broken in this record. |
| 58308ab1 | 15613 | `operations`, in 24 minutes | 80,349 | 11, 60, 61, 124 and 119 broke by two mistakes of the new harness. 7 and 101 were undecided. Promise 50 held. |
| 58308ab1 | 15613 | `elections`, in 16 minutes | 59,391 | The same five broke. 52 and 53 held in part. |
| 58308ab1 | 15615 | Sixteen acts of `faults`, with the new clients | 40,394 | 126 broke by a mistake of the judge, and a new client failed in `blackout`. |
| 4b80038f | 15616 | `upgrade`, `separate_signers`, `fortnight` | 17,084 | 77 broke. No other did, and 7 held. |

The three parts have not yet run side by side. Each of the 114 faults of `plant.py` was caught in one of the records of seeds 15613 and 15615. The checks that an act makes live, such as a wait for payments, have no planted fault.

### What they found

**Promise 77 is broken.** Sending a request takes no roll call, so a node that lacks the cancellation's seal says `submitted` or `nonce_contested`. That happened in 3 of 2,652 cases with seed 15602, at a node that was cut off and at one in `lagging_emergency`.
With seed 15616 it was 3 of 372, during the upgrade, and none of those calls sent `Larkspur-Seen`. No such request was paid. The documents now promise less, and the check stays as strict, so expect this verdict in most whole checks.

**`wallet submit` failed on a list that is all saved. That is fixed in 2eb1f8c2.** `prepare` and `sign` succeeded with no payments, and `submit` then refused the empty file, which it now accepts. Our new client waited for a success for ever, which broke `resumes` and its four promises. Every row had been paid once. The client now stops at an empty file, as a person would.

**Promise 119.** The first check forbade a role on every public port. A device has always shown its own, and the promise is about members.

**Promise 126.** A client gave up on the faucet while Basalt was frozen, and Basalt paid the customer 3 ms after it woke. The feed was right. `feed_exact` now takes the amount and the address from Basalt's own transaction if the record lacks the payment. An entry that neither shows is still wrong.

**Promise 7.** `fortnight` killed every device for 20 s, from just after an election had closed, so that set's whole term passed. The act now waits for the middle of an epoch first, as the emergencies do. That is a change of timing after an undecided verdict, in an act that had run once.

We also guessed wrongly about promise 112. A draft of its check forgot the 10 s of a jump that a node does believe, and complained of 106 answers.

### Other changes to the judge

- `every_boundary` counts a signer that its operator has paused as away, and `dear_market` excuses a late handover as signers that refuse do.
- `replay.py` had an older rule for renewals than formats.md. It now knows full speed, and that the baton is free only once the queue from before the deadline is paid. No verdict on the record of seed 15602 changed.
- The checks that `judge.py` used to name are now in the list, beside the same promises.
- `votes_lower_the_rate` also judges the votes that nodes cast by themselves.

Promises 49 and 133 stay `not exercised` unless payouts use a quarter of the daily limit, which none of these runs did. The amended limit was posted exactly once.

### The judges' amendments, checked independently

We read the checker's, the oracle's and this judge's code for amendments against formats.md. All three agree with it on the quorums, the last height, the clearing of approvals, both delays and the block from which a limit holds. They have these gaps.

- None complained of an invalid approval in a block, such as a stranger's or one that names the emergency quorums. They ignored it, raised its quorums, or let it replace that signer's open one. This judge now has `approvals_valid`, which leaves out only the voters' epoch.
- The oracle, which is in Rust, lets a payout post an unchanged limit again, though it refills nothing for that. It does not check `fee_cap`.
- All three hold the sum of the two buckets to the limit, and not each to its half. None checks an effect of an amended `reserve_target`.

### The first whole check in three parts

We played seed 15701 once at 9ee07b99, beside builds and simulations that kept all 32 cores busy. Its clients signed 228,143 requests. **No promise broke.** 107 held, 17 held in part, 28 are left to tests, and 49 and 133 were not exercised.

Promises 7 and 101 are **undecided,** by one election of 90. No set took office for epoch 37, which closed 45 s into `lagging_emergency`, while a quorum was back but not every node was ready. We did not trace that, and it needs a run on a quiet machine.
Promise 77 did not break in this run, but its open risk stands.

## Strict again, and a fee limit that binds

[An independent reading](tests-that-were-changed.md#the-promise-check-since-58308ab1) found four changes less strict. Commit 46b865c5 undoes them.

- **`FORGETTING` is back in `faults`,** in its old place, and `operations` still plays it with separate signers. That adds 330 s, so `flood`, `restored_wallet` and `hashrate_quits` (210 s) moved to `operations`. They run there on ordinary devices with upgraded stores, but no longer among the splits and lost disks.
  A fourth network would have kept them in place, but two seeds would then not fit on 32 cores.
- **`plant.py` plants each fault in every part, and fails for a miss in any.** It also fails for a fault that no part could take, a judge that raises an error, and a pattern that matches nothing. Five plants changed nothing in a record that lacked their act, and now say so.
  `a_restarted_node_forgets` could pick a provisional payment, which nobody had called saved, and now picks a saved one.
- **A dear market only stops the handover's clock.** The act no longer declares an excuse. The judge takes the cap from the chain and the rate from the record, and also wants a node to have raised `fees_too_high` meanwhile. The 8 s do not begin anew afterwards. Three planted faults cover a market below the cap, a missing alarm and a skip after the fall.
- **`fortnight` again kills every device just after an election,** and now starts them about two seconds before that term ends, so that the undecided case is played on purpose.

### A quorum that returns at the end of a term

Both undecided verdicts, of seeds 15613 and 15701, were of one kind. The quorum was away when a term began, and the harness started the devices again before it ended. The judge called that undecided whether they had been back for a millisecond or for 23 s, so the gap was the judge's.

It now counts the seconds of the term for which the harness's own faults left a quorum, and ignores when nodes say that they are ready. Up to 8 s pass, and more breaks the promise. It is undecided only if other work on the machine explains the excess.
We took the 8 s from the handover's allowance, before we measured anything. The rule is looser than before below 8 s, and stricter above. A planted return of 9 s is caught.

| Replay at 8d8a3175, on a busy machine | From the last start to the next seating |
|---|---|
| `lagging_emergency`, seed 15701 | 0.3 s |
| `emergency`, seed 15701 | 1.1 s |
| `fortnight`, seeds 15701 and 15702 | 6.1 s and 5.5 s, of which other work had about half. The quorum was back for the last 2.5 s and 0.8 s of the lost term. |

The first record of seed 15701 was not kept, so we could not judge it again, and its verdict stands. Its log puts the end of that term about 72 s into the act, and the next act at 82 s. In the replay the calm took 8 s, so the devices probably returned in the term's last moments.

The replay with seed 15701 broke promise 89 by a gap in so short a run. It had 41 deposits and none for the reclaiming account, so the wallet truly said that it had found nothing. We changed nothing for that.

### The daily fee limit

Payouts at the peak load cost far less than 5 BTC a day, even in `fee_spike`. The new act `tight_limit` amends the limit to 0.01 BTC, raises the market from 5 to 80 sat/vB for four blocks, and amends the limit back.
In two short runs the payouts' half filled to 490,063 and 493,597 of 500,000 sat, and payouts shrank to five payments and to one until the market fell. The sweeps' half stayed under half full.

The old check could not have judged that. It added up whole fees, where the promise is about what the reserve loses, so it would have blamed payouts that their users had paid for. It now subtracts those users' fees, which it works out from the blocks, and what buried sweeps returned.
It also holds each bucket to its half, where it had held only their sum. Planted faults overdraw the first by a tenth and the second by one satoshi.

Promises 157 to 163 come from a reading of the README, security.md, api.md, wallet.md, customers.md and recovery.md against the list. Two have a check, and five name their tests.

### What a second reading changed

[That commit was checked independently](tests-that-were-changed.md#the-promise-check-at-46b865c5), and four things were still looser than they had to be. All four were repaired before the next run.
The three acts are back in `faults`, so a whole check takes 34 minutes and misses our aim of 27. A late return now passes only if it seats the next set within the 8 s.

The rule still has one gap, on the strict side. It counts devices with old disks as back, even while a split keeps them from the seals that they have forgotten. That lasts about 25 s in acts such as `total_amnesia`, so a term that falls wholly inside one would be called broken.

## The check at 4a0445d1

Seeds 15801 and 15802 ran once, side by side, with the harness of b426d136. Their five networks kept about 95% of 32 cores busy, and each counts the others as other work.

| Seed | Signed requests | Payments | Elections | First result |
|---|---|---|---|---|
| 15801 | 256,880 | 220,115 | 114 | None broke, and none was undecided or not exercised. 112 held, 18 held in part, and 33 are left to tests. |
| 15802 | 216,656 | 185,661 | 108 | **Seven broke:** 18, 40, 91, 100, 111, 125 and 151. 105 held, 17 held in part, and 33 are left to tests. As with every even seed, 53 was not exercised. |

**All seven share one complaint of `forwarded`,** about one of 5,767 deposits, and a race in the harness caused it. `reclaim` stops the depositors, waits for their payments to be forwarded, and then mines two weeks of blocks.
One depositor was already asking for an address, and paid it 0.1 s into the act, 47 ms after block 375. The wait asked Basalt only about mined outputs, so it took that payment for spent.
The payment was mined in block 376, the first of 2,020 blocks that took 1.14 s. Signers give up after 864 blocks, and the nodes truly called it `not_forwarded` and `too_old`, with the height from which it can be reclaimed.

The verdicts stand. Since 6c59197d the wait also covers the mempool, and lasts until both depositors have stopped. It drops no payment, and the judge is the same.

Promises 7 and 101 held with both seeds. After `lagging_emergency` a set took office 0.2 s after the last device had started, and after `fortnight` 5.2 s and 5.3 s. In the first of those no other work took the cores, so most of that time is the nodes' own.
Only seed 15801 had the devices back before the lost term ended, by 0.3 s. Promises 49 and 133 held, with the payouts' half at 495,818 and 493,939 of 500,000 sat. Promise 77 did not break, but its open risk stands.

**`plant.py` first failed on the record of seed 15801, with 120 of 121 faults caught wherever they were planted.** That is 303 of 304 plantings. `an_address_is_called_good_for_twice_as_long` is caught in two parts and missed in `elections`, which has five handovers, so that no address there expires.
It is now planted only where a set has stopped forwarding, and passed when it was run alone on the same record. We planted nothing in the record of seed 15802.

## After the last fixes, at b540e4f5

Seed 15802 was played once more after the last change to the nodes, with the harness of cccac04b. It took 32 minutes, partly beside CI. Its clients signed 210,408 requests and were paid 179,923 times, over 102 elections.
**No promise broke, and none was undecided.** 112 held, 17 held in part, and 33 are left to tests. Promise 53 was not exercised, and no wait for deposits timed out.

There was room for only one seed. So the part `elections`, promise 53 and an odd seed's `emergency` were last checked at 4a0445d1. The race in `reclaim` depends on timing, so this pass does not prove its repair, which we tried on a made-up Basalt.

## Seed 9413 at 96155800

This was the first run since release 0.2.0. It had the harness of that commit, three parts, 16 cores and 33 minutes. Its clients signed 219,422 requests and were paid 188,773 times, over 121 elections. Every act was played.

**The first verdict was that six promises broke: 7, 16, 18, 51, 59 and 101.** 106 held, 18 held in part, and 33 were left to tests.

| Promises | Complaints | Cause |
|---|---|---|
| 16, 18, 59 | Six of 54,852 statuses had the alarm `credit_undone`, long after the recovery from `deep_reorg`. | It is the product's. Each came in an act that takes disks away. In the log that we read, a wiped node reached the seal of the undone credit, halted, and went on 0.7 s later when it had the later seals. |
| 7, 101 | Three sets never took office, and the baton skipped three. | Their addresses took up to 41, 46, 41, 47, 17 and 9 s to derive, where a term lasts 24 s. In quiet minutes that took 1 or 2 s. |
| 51 | The valid election after a void one seated nobody. | It is epoch 20 of `faults`, one of those six. |

Five of the six lie in eleven minutes in which the cores were seldom idle. Compilers were allowed on them when the run began, and a node derives at a reduced priority. We suspected that signers waited for an idle thread's shared derivation, but such a thread never takes the lock.
The sixth, epoch 44, came later. It was seated 5.7 s into its term, and its handover reached Basalt at once. The term's only Basalt block had come after 2.3 s, and `restored_quorum` had paused the miner.
We did not repeat the run on idle cores, so load is the likely cause and not a proven one. The verdicts stand, and the rule is unchanged.

An independent run of this seed at release 0.2.0 had also broken 36, 77 and 98. Those held here, and we lack that record, so these causes are inferred:

- **Promise 36 is probably the harness's fault.** Two listeners had not read all `paid` events by the end. Here too both fell thousands of events behind for four minutes of `operations`, and read only 120 to 740 in each five seconds at whichever node.
  A listener waited for the record's lock at every event. Against a made-up server and beside 40 busy threads, it read 303 events in five seconds. It now writes each connection's events at once, and read 202,040. No whole run has had that change yet.
- **Promise 98 is probably the product's.** A stream whose page of deposits was refused sent the status in its place, and that could say `ready`. We staged and [fixed that](../bugs/stream-ready-without-deposits.md).

### The part `recoveries`, and the mended judge

We then played [the new part](../bugs/judge-passes-too-easily.md) once on the same build, in 15 minutes, and judged all four records again. Every act staged its fault, and no promise was left not exercised. The first three records gave the same 13 complaints as before.
**With the fourth, 22 of the 300 promises broke.** 107 held, 57 held in part, 107 are left to tests, and 7 have no check.

| New complaints | Cause |
|---|---|
| 14 payments during `long_outage` were never forwarded. | That build gave up on a payment after 864 blocks. |
| In `missed_cancellation`, all seven nodes that were cut off took both cancelled requests from a client without `Larkspur-Seen`. | That build took requests without a roll call. |
| One final deposit had its `paid` at one node, and none at a wiped one. | `undone_handover` had made Basalt mine it again before its address was named, and a node that finds it only at the handover lacks its transaction. This bug was new. |
| The baton skipped epoch 14 in `rolling_wipe`, although Basalt mined a block in its term. | Basalt had been paused for five minutes. The block held a full payout from before, which handed over to epoch 2, and the signers had not replaced it for any later set. The next block came after the term. This is not load, and we changed nothing. |

`plant.py` caught every new fault in at least one record. It first missed the one for named cancellations, because that check went by the client's name and not by the header that it sent. We mended the check.
All 143 faults were tried only on the record of an upgrade from release 0.2.0, which had a place for 104 and caught those. That upgrade broke no promise, and a new withdrawal was signed for 11 s after the stop.

## Seed 9413 at 6dbef38f

An independent tester played the first run that started all four parts by itself, on a machine that other work kept busy. Its clients signed 203,805 requests and were paid 176,137 times, over 161 elections.

**The first verdict was that promises 7, 101 and 203 broke, and that the harness had failed.** 123 held, 60 held in part, 110 are left to tests, and 4 have no check. None was left not exercised. The verdicts stand.

| Promises | Complaint | Cause |
|---|---|---|
| 203 | Three of 65,631 answers called a reclaimed payment final without its `paid` or `epoch`. | It is [the product's](../bugs/final-reclaim-becomes-provisional.md). A node had given out the address just before `restored_quorum` gave it an old disk. |
| 7, 101 | No set took office for epoch 49 in `fortnight`, "although a quorum was there". | It is the harness's. Killing 16 devices took 5 s, and was logged only afterwards. The quorum had gone 1.4 s before the term began, and the log put that 1.5 s after. With the true time, the tester found no complaint among that part's 54 elections. |
| The harness | Only 2,303 of 8,000 UTXOs were left to sweep at the upgrade. | Paying them straddled a boundary. The act then waited for the next set, and so waited out the recycle that it was to interrupt. |

The tester played `upgrade` again by itself on six cores, and 8,038 UTXOs were left. That run broke 7 and 101 too: before the upgrade, the release took 44 s to derive an address, and its set never took office. The rule does not excuse that.

We mended both faults of the harness:

- A fault's line now has the time at which each node had been stopped or started. A quorum is away from when the fifth device is dead until the eleventh is started. Before, it was away until the last was started, so that end is stricter.
  Logging before the loop would have been simpler, but would excuse seconds in which a quorum still ran. A line for each node would have hidden a general reboot from the checks that count its nodes.
- The upgrade pays all its UTXOs to one set, and waits for that set's successor. If the baton moves while it pays, it fills the next set, up to three times in all. It still demands that more than 4,000 are left.

`test_judge.py` has a test of each, and both failed before. The second plays a made-up network, where the old code left 6,000, 4,000, 2,000 or no UTXOs, by where the boundary fell. The run's record was gone by then, so the mended judge has not read it.
With both repairs, `upgrade` alone was played once from release 0.2.0 to a test build of b3795298. It left 8,043 UTXOs to sweep and broke no promise.

## Seed 9413 at b0c8a940

We played all four parts on 16 cores that nothing else used, in 33 minutes. The other 16 were busy with builds and tests. The check exited with 1: 116 promises held, 60 held in part, 110 are left to tests, 4 have no check, and **10 broke.**

All ten come from one event in `long_outage`. The nodes needed about 150 s to read 2,000 Basalt blocks, where `resumes` allows 120 s. That check belongs to promises 11, 60, 61, 124, 166, 169, 173 and 266.
One term passed meanwhile with no set in office, which broke 7 and 101. The fault was the product's: [a stranger's dust slowed every block](../bugs/dust-slows-every-block.md). Promise 203, which broke at 6dbef38f, did not break.

We played the part `recoveries` again with the fix, at 9d680495. It exited with 0, and the nodes resumed in 8 s.

## Seed 27101 at d0de7d46

We played all four parts on 16 cores of their own, in 30 minutes. The check exited with 1: 124 promises held, 60 held in part, 110 are left to tests, 4 have no check, and **2 broke,** 7 and 101.

Both come from one complaint in `recoveries`. The baton skipped epoch 23 in `undone_settlement`, "although the payouts ['4c591ed0…'] were signed meanwhile". The record and the logs show this, in seconds into that act:

| Time | What happened |
|---|---|
| 22.9 | The act killed five devices, and seals stopped with set 20 in office. It then mined past that set's deadline. |
| 85.6 | Election 23 closed. Only a seal puts a set in office, so set 20 went on paying by the emergency leaf. |
| 105.8 | Basalt mined block 6206. |
| 106.7 | Set 20 signed 4c591ed0, and Basalt accepted it. It is an emergency payout that relies on the unsealed block 1904. Six devices were dead. |
| 106.9 | The harness started them, and lowered the market from 40 to 5 sat/vB. |
| 109.2 | A node first showed set 23 in office. All nodes were ready at 109.9. |
| 112.3 | A node first showed set 24 in office. |
| 115.1 | Basalt mined block 6207, with that payout. The handover from 20 to 24 was signed 0.06 s later. |
| 115.7 | Block 6208 held that handover. It lists 21 and 22 as lapsed, and 23 as skipped after taking office. |

So the payout was no handover because set 20 was still in office when it was signed. Set 23 then held office for 3 s, in which Basalt mined no block.
The skip is real. It is the README's open bug that a boundary has no recycle if no handover is mined in that set's whole term, here through a lost quorum.
`a_boundary_has_its_recycle_although_five_devices_are_away_for_the_whole_term` is expected to fail for it. We changed nothing in the product.

We suspected the coordinator too, since no handover replaced the pending payout in the 6 s before block 6207. That payout paid 41.48 sat/vB and 78,771 sat, and a replacement must beat both.
In a market of 5, signers allow about 7.25 sat/vB on its size plus 2,500 vB, which no size satisfies. This is by reading and arithmetic, and we did not stage it.
It put the handover to set 24 off by one block. A replacement could not have helped set 23, whose term had ended before the next block.

### The judge dated the payout wrongly

The judge excuses a skip if no Basalt block could have held the handover, and takes a payout from the set's term as proof of the contrary. It asked only whether that payout was *mined* in an outage.
So it passed the ten emergency payouts of blocks 6197 to 6206, and accused the eleventh, which waited 8 s for a block.

It now also counts a payout as the outage's if Basalt first got it while the harness's faults left no quorum, no later than 2 s after the seating, and mined it only after the term.
Our first version lacked the second condition, and so excused emergency payouts that were signed long after the seating. Someone else found that by reading, and approved the change with that condition.
Every Basalt block of the term is judged as before. We did not date all payouts by their arrival, since that would excuse one that signers failed to replace before a block in the term.

`PayoutsOfASkippedTerm` in `test_judge.py` has this case, which failed before, and five neighbours that both versions accuse. On the record of `recoveries`, the mended `every_boundary` has no complaint, and both versions catch all 15 of its planted faults.
We did not play the run again, and its verdict stands as given above.

## After the last fix, at 592e6d06

Each run had 16 cores of its own, and these are the first verdicts.

Seed 9413 broke nothing: 126 promises held, 60 held in part, 110 are left to tests and 4 have no check. It exited with 3, because the act `void_election` gave the part `faults` no void election. Its 36 s of low hashrate fell in an election of 66 s, and we have not traced why that was valid. Other parts had two void elections, and promises 51 and 101 held there.

Seed 27102 exited with 0. The judge counted 126 held, 60 held in part, 110 left to tests, 4 no check.

We had no time for a new odd seed on this code.
