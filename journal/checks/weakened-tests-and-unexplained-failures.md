# Weakened tests and unexplained failures

An independent reading of release 0.4.0 listed tests and judges that had been weakened, and failures that nobody had traced. Someone who wrote none of them went through both lists, beginning at 84049d88. All runs shared four cores on a busy machine.

## Demands that are back

| What was weakened | What holds now |
|---|---|
| The simulation allowed four connectors under any rules. | It allows one before version 3. Seeds 0 to 199 pass. |
| The audits of a written history could exit with 1 or 4. | Both must pass. The demand had been dropped before they moved to a node with every block. They passed in four runs of four, two of them badly starved. |
| The wiped device's lock test skipped the time in which only members have vouched. | Today's draw has no such time, so a check in that test saw nothing. `while_only_the_members_have_vouched_for_it_…` stages it by cutting off the locked device. We did not see it fail. |
| Nothing looked for `election_unseated` under version 3. | A story checks its condition under the newest rules. The alarm's own text is still tested only under version 2. |
| The second repair of founding marks had no test. | `members_vouch_for_founders_that_have_lost_their_marks_…` plays both kinds of genesis on real processes. |
| No scenario exercised the checker's `cold_devices_wait`. | `both-layers-reboot` does. It passed, with one power cut and 14 words of operators. |
| The probe sent no requests to nodes that prune. | It sends them withdrawals, and takes `pruned` only for a nonce that is saved. `pruning` passed. |
| `refusals_true` took `pruned` for any request, and `spender_revoked` for any spender's. | The first now needs a used nonce, and the second a revocation. Only planted records have tried that. |
| No script ran the long tests. | `scripts/test --long` runs all eight. |

## Changes that we reviewed and left

| Change | Verdict |
|---|---|
| The harness's client that announces payments | It announces only those to an address that was not `copied` when its node lost the disk, as the API's guide asks. Any other forgotten address is still caught. |
| `void_election` lasts 48 s in place of 36. | It is a longer fault, and no check changed with it. |
| `pruned_only_when_old` excuses older sets. | It is looser than it need be. On a genesis before version 6 it excuses any call about deposits at a node that has pruned or lost a disk, whichever set the call is about. |
| The jump to 450 sat/vB accepts a bid of 525. | It is stricter than the old bound, since it takes two exact bids and nothing between. It does not demand each in its own staging. |
| `compare_feeds` excuses an amended network's credit that no feed has reached. | That feed says `not_ready`, since a deep reorg has left every node without an older set's forward. The excuse does not ask whether the account has such a deposit. |
| Simulated operators name only true blocks. | The stories in `overriding.rs` have operators who name an old seal, mistype a block or confirm an old disk. No random seed has them. |
| The probe's bound on `pruned`, and its silence at faulted relays | The promise check holds nodes to the 2,016 blocks, and has an act for relays. The probe does neither. |
| `fee-limit` no longer reaches the limit by hostile devices. | Four devices cannot, and five stop the seals. `devices_that_burn_all_they_can_take_the_daily_limit_and_no_more` has the old demand, but not on real processes. |
| The payroll's benchmark | The old load cannot fit seven blocks, so there is nothing to restore. |
| The deleted test of a lasting false halt | It needs false servers at every signer, on a network whose blocks prove nothing. The nodes then see just what they see after a true reorg, which `servers_that_go_back_to_the_shorter_branch_lift_no_halt_…` shows. A signer now refuses such a network unless its operator waives that. |
| The deleted test of silenced alerts | Its four series are also those of a node with old books, which must raise no alert. `LarkspurNodeNotReady` pages for both nodes. |
| The deleted test of a lost watch | The wallet now shows no address before its watch is sealed. The API still gives one at once, and says that it is not `copied`. |

## The long tests

| Test | Result |
|---|---|
| A hundred thousand random clusters | It passed in 166 s. |
| A machine that is lost as a device is seated | It passed in 88 s. |
| Faults at that seal | It passed in 539 s. |
| The feeds of custody's bench | It passed in 990 s. |
| The simulation's feeds | **It failed in 3 of 48 seeds,** each with work unfinished after a reorg of nearly all of Basalt. No feed was wrong. It is now expected to fail for lateness alone, and did so in one seed of a later draw. |
| The election's bound at real length | We stopped it after 77 minutes of processor time. Six of its 22 cases had ended, and all six kept the bound. |
| A whole day's epoch | It passed in 331 s. |
| The views of deposits | We did not run it. It [passed at 584729ee](judges-since-0.4.0.md#the-test-that-had-never-run). |

## New seeds

We played 610 seeds at 84049d88: 160 from 30,930,000, and 150 each from 30,940,000, 2,930,000 and 1,930,000. Two failed, and both were late and not wrong.

| Seed | What was left | What the log shows |
|---|---|---|
| 30930095 | 128 withdrawals | A reorg undid nearly all of Basalt. Slow hosts read it again, and stayed halted for the first 35 s of the calm. The other 85 s paid 184 of 312 withdrawals again, 28 to a payout, and payouts were still being mined. |
| 30930064 | 15 UTXOs at old addresses, of which those at the first held 11.6 BTC | It had two deep reorgs, two hostile devices and sweeps of two UTXOs. Sweeps were mined all through the calm. We did not find why the first address came last. |

Eighty seeds from 60,000,000, which release 0.4.0 founds, all passed.

Beginning the last calm only once every host has read Basalt might pass the first. We left the judge as it is, since nobody else could have checked that change.

## Failures that had been seen once

| Failure | What we found |
|---|---|
| The lab's reorg while all devices are down | [The lab was blind](../bugs/lab-is-blind-after-the-devices-die.md) for 8 s, and lacked the rules on older networks. Both are fixed. |
| A recovery from a loss of power took 10.9 s. | It repeats if hung devices vanish without a TCP reset. The members then vouched after 6.3, 1.9, 1.5, 7.8 and 5.6 s, against 1.5 s in all eight cuts with resets. A pool waited out its dead handshake before it dialled again. [The staging](../prototypes/dead-handshakes/play.sh) gave at most 2.2 s once that was fixed. Our first try let the kernel send resets, and showed nothing. |
| A network took 102 s to become ready. | Nothing of that run is left, and none of those 13 cuts came near it. |
| `a_node_with_an_empty_disk_does_not_deny_…` timed out. | It did so in two of three copies on four cores, at a load of 150. Both waited in the setup, while seven nodes each derive 300,000 addresses. Alone it passes in 32 s. We take that for starvation, and did not change the test. |
| `a_deposit_to_an_address_from_before…` failed. | Three copies passed on the same cores, in 16 s each. |
| The audit stayed undecided after `seating_undecided`. | Four audits in a row passed by the devices' word, in the staging of `survivors_of_an_undecided_seating_…` after a payout. Before the deadline it must stay undecided, since it takes no words then. |
| No set took office for one epoch although a quorum was back. | We did not stage it. The [later cases](promise-check-0.4.0.md#seed-40417-at-687ac52a) that were traced had too little time with a quorum in their terms. |
| A snapshot test failed with `WrongFeed`. | The simulation replays exactly, so a loop under load can show nothing. It failed between the landings of the new memo and the new feed, and its commit was not noted. Of the new seeds, 29 join by snapshot, and none had a wrong feed. |
| `deposits --wait` reported the wrong deposit. | Its test [passed by chance](seeing-tests-fail.md#the-tests-since-release-040) without the fix in one run of four, and is mended. |
| Stories that fail under a new draw | We played none under other draws. Seed 2101427 passes today, and [its stall was the simulated operators'](../bugs/seed-2101909.md). |

## The retired expected failures

Two commits had retired 77, one of them by a fix. We matched each of the other 76 with the later list of faults, or with its table of what no design avoids. Three belong to neither:

| Retired test | Could it be fixed? |
|---|---|
| `a_crowd_that_offers_more_holds_up_no_payment_to_its_own_set` | Yes, in part. Each forward could keep some places for the oldest deposits that pay the market. The crowd pays for every forward that it fills. |
| `an_accounts_next_deposit_does_not_pay_for_one_that_a_stranger_took_back` | No. Neither chain shows who sent a payment, and the account repays only what it was credited. |
| `new_machines_stop_no_seals_if_the_batons_address_passed_its_deadline_before_the_upgrade` | No. Records of release 0.2.0 look just as they would after an emergency, and one handover ends the wait. |
