# Tests that were changed

A fault test that fails must lead to a fix in the system. If the test itself is wrong, its replacement must be as strict, and somebody else must check that. This page records those checks for the changes since c5b4744
that no bug's file covers.

## Checked independently

| Change | Verdict |
|---|---|
| The simulation's two tests of an old lease, in `catching_up.rs` | **Weaker, and restored.** It was right to stop expecting the rest of the island to answer, since that was [bug 27](../bugs/27-just-cut-off.md). But the tests had come to ask for a roll call, which no island can pass, so they would have passed with any lease. They had also dropped the check before the comeback, and looked less often. They now deny the lease itself again, in every millisecond. |
| `a_device_that_returns_among_those_who_voted_for_a_seal_and_never_saw_it_does_not_answer` | As strict. Its operators now vouch wrongly so that its devices get ready at all, and it asserts what it did. |
| `withdrawals_go_on_through_reorgs_of_sealed_prices` | As strict. It repeats its reorgs up to four times until one undoes a sealed price. Every round must keep every promise, and the test fails if none undoes one. |
| `locked_on_an_undone_credit` in `recovery.rs` | As strict. It looks 100 times instead of 20 for the state that it starts from, and fails without it. |
| `a_fall_to_a_third_of_the_usual_rate…` in `void.rs` | Stricter. It also asks who the voters are. |
| `members_vote_by_themselves_unless_their_operators_have_turned_that_off` | **Weaker, and restored.** A void election now renews the committee, so the office could not stay at epoch 0. But "no valid election chose the set in office" would also hold if a void election had seated its winners. The test now demands the first committee's members without votes, and epoch 2 itself with them. |
| The seal fixture's emergency threshold, from 1 to `n` − `m` + 1 | As strict. Genesis refuses the old value since [bug 14](../bugs/14-quorums-overlap.md), and sealing never reads the devices' emergency threshold. |
| The golden store's handover, which is now time-locked | As strict. It adds the row of the table `settlements`. Every table that still exists has as many samples as before. |
| The replica's harness, whose store now has a begun record | As strict. Its devices stand for ones that have kept their disks, as they did before a new disk could be told apart. New disks are tested in the simulation's `lost_disks.rs`. |
| `every_boundary` in `testing/promises` | Stricter than the version before it, by reading. It excuses a skipped set only from a recorded fault that takes a quorum or Basalt away, and two planted faults show that it can fail. The slack that remains is what [its entry](promise-check.md#the-tighter-check-of-promise-7) says. It also does not judge the run's last epoch, whose handover may still be on the way. |
| `a_void_election_renews_the_committee`, once `a_run_does_not_wait_for_a_void_election`, and `a_miner_that_wins_while_the_pools_are_silenced_is_not_seated` | As strict, and luck no longer decides them. Both needed the lottery to make an election slow. They now rest every rig until it is too late for a valid one. The accomplice mines at least 68 of the 80 blocks by construction. |
| The lab, three files of the cluster's tests and `buried_at` in `testing/promises`, which now read blocks with `?even_if_behind=true` | As strict. The parameter gives exactly what those routes gave before, and each caller wants one node's own fork. None of them judges whether a list is fresh; `nor_do_they_deny_its_seal_…` does, without the parameter. |
| `a_device_with_a_new_disk_takes_on_the_lock_of_the_others` (cdca1c3) | As strict. It took a device without a lock for one that had not precommitted, but one that has decided has none either, and its seal rightly releases the others' locks. It now starts only from the state that it meant, asserts what it did, and fails if locks are not taken on. The old failure was not seen again, since the old condition now picks the same moment. |
| The test of a stolen payment, once expected to fail, and those of [bugs 11](../bugs/11-new-deposit-called-saved.md), [33](../bugs/33-theft-shown-as-reclaim.md) and [57](../bugs/57-addresses-die-with-a-disk.md) (9f36896) | As strict or stricter, by reading. The first now has a peer that keeps its disk, so the case without one has an expected failure of its own. Bug 11's judges one answer where it took fifty, but it is sure to get that one, and the old test passed on any refusal. |

## Tests that luck could fail

- **`staged_reorgs_add_about_one_block_each_to_an_election`** ran four pools in real time. On a busy machine a branch lost its race with the next block or seal and was tried again, and the pools orphaned each other. Both added to the count.
  It now has one rig, which rests during each reorg. The nine reorgs and the limit of 130 blocks are the same, and each reorg must now succeed. With fresh tickets in the branches it counts 172 blocks, and fails.
- **`close_with_every_coin_at`** demanded every coin at one epoch's address, while the rigs ran on. If the run took longer than the next epoch, the vault rightly moved again. It now allows the addresses of later elections that have really closed.
  If none has, it asserts what it did.
- **`crowd_out` in `locks.rs`** passed even if no block was held, because four twins never evict a block that was deep. It now also asks the chain whether it holds the block, and both of its tests fail if the replica holds nothing.

## The second review

Someone who wrote none of them then checked the changes above, and those to the two judges.

| Change | Verdict |
|---|---|
| `staged_reorgs_add_about_one_block_each_to_an_election` | As strict for what it names. The limit and the nine reorgs are the same, and a reorg that fails now fails the test. It no longer mixes in the orphans of four pools, which were never its subject. |
| `close_with_every_coin_at` | As strict, by reading. It is the old assertion unless a later election has really closed, and a coin at an older address always fails it. |
| The restored tests of an old lease, `crowd_out` and `members_vote_by_themselves…` | Stricter, by reading. |
| The lab's depositors, in `basalt_scan.rs` | Right, by reading against [the format](../../docs/formats.md#deposit-addresses). They wait for more payments than before, and give up only on a set whose connector has really been displaced. |
| Deep reorgs with dead devices in one seed in twenty | It only adds a second network with its own random stream, so no seed plays less than it did. |
| The checker's allowances for a reorg, an old baton and a fee | Stricter in all three. |
| The checker did not judge a status's count of payments at a height that was ever undone | **It could hide a wrong answer, and is tightened.** The count may now be no more than the final chain or the lost blocks had paid by that height. `test_a_status_at_an_undone_height_counts_only_what_the_lost_blocks_paid` plants both sides of that limit. |
| The checker does not hold fees to the market's band in a run with a `fill`, or before a crowded block | Left as it is. It cannot know the signers' estimates then. That can hide a dear payout but no wrong answer, and the fee cap and the daily limit are still judged. |
| `every_boundary` under other load | As strict on a quiet machine, and stricter about payouts during a skipped term. **But a run that was `undecided` exited with 0, where it had exited with 1.** It now exits with 3. |
| `never_twice` for a wallet's withdrawals | Right, since two signed withdrawals are not one that was paid twice, and `wallet_once` still catches them. It counted only recipients, so one of two could have been paid twice in place of the other. It now compares the amounts too. |

Three tests in `stale_basalt.rs` let an open poll decide where their lagging servers stopped, so one expected failure depended on the order of messages. They now stop at one height (67d6b9c4). That was checked independently, by reading: only the staging changed, and they assert what they did before.

The simulation now tells a paused member when its refusal to sign begins or ends (777325ff). Someone who did not write that has checked it, and the old test was wrong. It dropped the call to a paused host, so a fault lasted into the calm
that is meant to have none, and no correct system could have paid without that weight. The new one is as strict. No limit, seed, random draw or check has changed, and a refusal that begins during a pause now takes effect too.
The devices that refuse for good still do. Seed 1006136 fails on a build from before the change and passes on one from after it, and the new test fails if only that change is undone.

Two expected failures of [bug 29](../bugs/29-wiped-node-denies-deposit.md) were rewritten when they were fixed. Someone who wrote neither checked both, by reading.

- **`a_running_node_denies_no_payment_that_the_devices_have_just_named`** (22fcc4dc) is as strict. It now judges the answer to a question that comes after the devices have named the payments, and both routes that can deny a deposit apply that same rule.
  It checks at every step where it checked once, adds three liars, and demands an answer before and afterwards. It no longer covers event streams, which deny nothing.
- **`a_node_that_hears_only_from_a_stranger_denies_no_payment`** (dcd655c7) has the same assertion and the same 60 s. Its devices now know the payments, which the old harness left unsaid, so it covers less than its name.
  The rest is kept as the expected failure `a_node_denies_no_payment_that_the_devices_have_yet_to_name`, and the two together are as strict. The test after it shows that such a node does answer once it has the payments.

Two recoveries now wait until an address for the top-up is shown (a582a33c). Someone who wrote neither change checked both, by reading.

- **`operators_cover_a_deposit_that_a_deep_reorg_took_back_and_the_audit_passes`** is as strict. It keeps every assertion, and fails if no address is ever shown.
- **The act `deep_reorg`** judges each top-up as before. If no address were ever shown, it would pay none, and promise 58 would count as not exercised. The run would still fail, because payments would not resume.

[Stamps at the first start](../bugs/clock-behind-ends-a-doubt.md#stamps-at-the-first-start) shifted every run of the simulation, and two tests in `lost_disks.rs` no longer reached what they stage. Their assertions, limits and seeds are unchanged.

- **`nor_one_that_they_have_helped_to_decide_once_more`** cut off a fixed device once it held a lock. That device now got past the first seal without being seen to hold one, and was cut off at the second. The test now cuts off whichever device precommits first.
  On the code from before the fix, it still seals a rival.
- **`a_new_device_seals_nothing_against_an_emergency_payout_from_the_address_before_it`** gave Basalt a minute to reach the deadline and bury a payout. By chance only 24 of the 28 blocks or more that this needs came in that time, although the payout had been signed.
  The test now mines the blocks up to the deadline, as does `nor_does_it_during_a_recovery`, which shares its setup. Both still fail if a new device does not wait for its handover.

On real processes, `a_full_pool_of_transfers_keeps_neither_withdrawals_nor_a_producers_advertisement_out_of_the_next_block` fills a mempool to its last place, and then counts a block's requests. It failed while the devices' first stamps held some of those places.
It now waits until they are saved, and asserts what it did before.

Someone who wrote none of them has checked those setups, and the use of `kill_between_seals` in [two tests of the wallet](../bugs/two-tests-raced-with-the-network.md) (555fa286). Each of these tests passed on the unbroken code.

| Test | Verdict |
|---|---|
| `nor_one_that_they_have_helped_to_decide_once_more` (8464022e) | As strict. With the founders' stamps (7d573269) undone, it fails because a rival is sealed. The test that shares its setup gives the same devices the same parts as before. |
| `a_new_device_seals_nothing_against_an_emergency_payout_from_the_address_before_it` and `nor_does_it_during_a_recovery` (8464022e) | As strict. If a new device does not wait for its handover, both fail because five nodes have finalized another history. |
| `a_full_pool_of_transfers_…` (cc0e35d6) | As strict, by reading. Only a wait was added, and it still demands the exact contents and order of the next block. |
| `a_late_withdrawal_says_why_is_not_called_saved_and_is_paid_when_quorum_returns` and `in_an_emergency_a_withdrawal_is_shown_as_pending_though_it_is_not_saved` | As strict. The quorum is still gone before the withdrawal is made, and every assertion and limit stands. Both fail if an unsaved withdrawal may show a depth of 12 or more. They no longer lose the quorum in the middle of a seal by chance, which the simulation's `locks.rs` and `emergency_answers.rs` stage by design. |

## An election that closes after the run

On a busy machine at cc0e35d6, the checker failed `all-killed`, `basalt-reorgs` and `boundary-reorg` with `--seed 3801`, although the lab passed them. It called a committee not elected, and its handover a payment to a stranger.

The checker was wrong. Each run had ended 1 to 13 blocks before a boundary, and the lab then took 5 to 11 s to read the balances. The election closed in that time, the probe heard of its winners, and Basalt accepted the handover. The exported chain had none of those blocks.

After the end of a finished run, the checker now leaves out two things: a report of an epoch whose election the record lacks, and an unmined spend that commits to a block from that election's close on, with its descendants. Nodes must still agree on who took office.
Everything else is judged as before. The same three records now pass, and nothing was played again. `test_a_committee_and_a_handover_without_an_election_before_the_run_has_ended` shows that the same events still fail a run that has not ended.

An independent tester read the three records and agreed that the checker was wrong. The first report of the new epoch came 3 to 6 s after the end, as the pace of blocks predicts, and all nodes that reported it named the same winners.
In each run one spend is left out. It spends the true baton, commits to the boundary's block or one just after it, pays no withdrawal, and sends the baton to the reported address. The winners cannot be recomputed, since those blocks are gone.

The replacement was not as strict as it could be. It would have left out a late spend that paid a stranger, and let nodes report different winners. Both now fail, and each has a test. The three records still pass.
The signatures and the fee of a handover that is left out are still not judged.

## Payouts that only settle a block

In the same campaign the checker failed `emergency-devices`, for four payouts by the emergency leaf that paid nobody. Each relied on a later block than the one before it, and cost 3,043 sat.
[The signing policy](../../docs/signing-policy.md) has allowed those since [locked survivors silenced an emergency](../bugs/locked-survivors-silence-the-emergency.md), but the checker had never been taught that rule.

It now accepts an empty payout if it is by the emergency leaf and relies on a higher block than its parent. The same record passes, and nothing was played again.
`test_an_empty_payout_by_the_emergency_leaf_must_settle_a_later_block` shows that any other still fails.

An independent tester read the record, and agreed that the checker was wrong. All four payouts came after the deadline of the set in office, with nothing left to pay, and three of them were mined.
All 15 devices were up by then, but on the busy machine the seals at times fell four blocks behind, which a coordinator takes for a stop. The policy then has it settle the block of its own lock.
The logs do not show those locks, but they fit the heights. So the payouts kept to the policy, although the seals caught up within two seconds and they proved needless.

The replacement was not as strict as it could be. It accepted an empty payout that passed over waiting withdrawals, and its own test planted just that as the good case. It also accepted one that settled a block which was not deep.
Both now fail, the test plants both, and the record still passes. The checker still cannot tell whether the parent's block was final at the signers, since the record does not say when each had a seal.

## The simulation's wait for a wiped device

The simulation wiped the next devices as soon as the last was ready to answer clients. It now also waits until that one's disk no longer counts as lost, [as `/readyz` does](../bugs/ready-while-its-disk-counts-as-lost.md). Seed 1008756 failed without that.

An independent tester agreed that the old wait was wrong. It wiped devices while an earlier one still counted as lost, and the devices must then wait for their operators. The seed fails at cc0e35d6 and passes at d7b7064c.
The new wait is still no longer than `/readyz` asks of an operator. But a disk that counted as lost for ever would have ended a run's wipes without failing it. A run now fails if any honest device's disk still counts as lost when the calm ends.
With that check, the first 24 seeds pass, and so do 36 later ones, of which 18 play the network that wipes several devices. Nobody has seen the check fail.

## The operators of `undone_handover`

They now [go on as soon as a node awaits its operator](promise-check.md#what-broke), and no longer wait 30 s to be asked for a top-up (68fd34a4). An independent tester checked that by reading, and found it as strict.
The outcome of the old wait was never judged, and the runbook has no such wait. A node awaits its operator only when its figures are complete and it needs no top-up, so a top-up that is needed is still paid and judged.
The halt is shorter, so fewer answers are asked for during it. `deep_reorg` still has its long halt.

## References, the upgrade and the anchor

These were checked independently, by reading. The tests that 4948fd1c, 6d458458, c4e1e3ac, 2c046e81, d0323b9e, cfd7af00, 37c81255 and da9aa2f9 changed are as strict, for the rules as they now stand. Three commits need a word.

- **db5a0d85** checks as much as before, but gives references to the users of every seed. A seed that once showed a bug keeps its faults, and no longer replays that very run.
- **dc6cabe0** is stricter. One story now has its operators confirm their disks, which is the accepted cost of the anchor.
- **674f3f17 was not as strict.** After seeds had failed, the simulation's operators began to use the override for any warm device that asks, and for one that has waited a minute for a buried payout. They always know the newest seal.
  A recovery that hangs and asks for its operator therefore passes those seeds. The fixed stories that pay with no operator are unchanged.

Of [the anchor's table](../anchor.md#the-tests-that-changed), these were read too.

- **The cluster's `is_well` was too loose, and is as it was again.** It excused `conflicting_votes`, although no story that uses it has a hostile device.
- **The four deleted tests** went with their mechanisms, and the reversed one now demands that no seal is lost. `split_at_a_change_of_device` waits for a settlement that is certain to be a rival, which is stricter.
- **The four clock tests** check safety as before, but give the next seal 90 s in place of 60. The anchor does not force that.
- **Seeds with refusing devices restore no machines.** The new rule forces that for progress, but those seeds no longer check safety with both faults.

The last two, and the operators' override, have since been [taken back](#three-allowances-taken-back).

## A liar that had not yet connected

Two tests in `emergency_answers.rs` start a device that lies about a payout. A node believes such a lie only from a connected device, and the tests gave it 500 ms to connect. The simulator dials at random, and it now took 503 ms in one test and 801 ms in the other, so a node ignored the first lie. They now wait until each misled node has the liar's key and status. No assertion changed.

## Three allowances taken back

**The four clock tests have 60 s again.** Two get their seal within 15 s. The other two get it within 51 s, because their clocks jump 52 s ahead and a node believes that only at double speed.
The 30 s in `restored_founders_…` were there before the anchor, and stay.

**The simulation's operators use the override only where the rules leave no other way.** A device counts as kept if it has a seat and a record, is not restored, and has not been down for a minute. The numbers are for 15 devices.

| The device waits for | It is overridden only if | Why the rule forces that |
|---|---|---|
| Witnesses | Fewer devices are kept than it needs. This is unchanged. | No confirmation can supply them. |
| A buried payout | Fewer than five kept devices are honest and willing to sign, and no seal can come either: fewer than eleven are kept and honest, or one of those is bound to a block off its best chain. | A cold device signs only a payout that five witnesses have signed. |
| The end of its rounds, although it is warm | Fewer than five kept and honest devices know their own frontiers. | Only those can show it one. |

We first considered allowing the override whenever any host is hostile or refuses. That would still have excused a hang beside one hostile producer, and any warm device that asks, so we did not run it.
`the_simulated_operators_override_no_device_whose_witnesses_could_sign_its_payout` keeps a payout back for 90 s, and fails if any overdue payout is overridden.

**Seeds with refusing devices restore machines too.** Refusers can keep a restored machine's payout from coming, which is the second row above. So the fault is played, and all the work must still get done.

| Runs | Passed | Runs with an override for witnesses | For a payout | For rounds |
|---|---|---|---|---|
| The 16 seeds from 2000100 to 2000699 that had failed before 674f3f17 | 16 | 2 | 2 | 0 |
| Seeds 2010000 to 2010039 | 40 | 3 | 0 | 0 |
| Only the network with refusers, in every twentieth seed from 2000002 to 2000782 | 40 | 1 | 3 | 0 |

Machines were restored in 26 of the last 40. Every override for a payout came in a network with refusers and restored machines, and the first row's two are among the last row's three.
The code has changed since those 16 seeds failed, so they no longer replay the same runs. The larger campaigns from before this change had the lenient operators, and were not played again.

## Thrift, deposits in the log and the last restagings

These were checked independently, by reading.

| Change | Verdict |
|---|---|
| Two stories in `recovery.rs` (86eca80d) | As strict. Each waits, with a limit, for the state that it meant to start from, and asserts what it did. The first now also demands that every deposit was credited before the reorg. |
| The liar that connects first (6f7d1a20) | Stricter, since every lie is now heard. |
| `pins.rs` (b3453fb9) | As strict. Devices now refuse the plain underpayment, which a new test asserts, so the old tests pad the witness and make the devices forget. Their bounds stand. Rescues are counted by transaction; a run showed that two coordinators ask for each of the two. |
| `stalling.rs` (b3453fb9) | As strict. It has five attackers in place of one, and the same bounds. `thrift.rs` shows that a lone one is refused. |
| The simulation's `hostile.rs` (b3453fb9) | Stricter. The 3 s now cover the whole wait, and padding must be refused. |
| `one_device.rs` and the seal's `hostile.rs` (a083b68a) | As strict. The nil vote now comes before the proposal, so the test reads the answers to both steps, and still allows only that vote. The new test gives the exact time. |
| `there_is_no_second_roll_call_…` in `reads.rs` (213f924b) | As strict. It only keeps out a change of office, which rightly calls for a second roll call. |
| `a_payment_to_an_address_that_is_still_good_…` (a4663b13) | **Looser than its rule forced, and tightened.** An address is now copied only by a seal, so the test must wait for that. But it had also stopped asserting that the address is watched at once. |
| `nor_does_it_leave_out_one_output_…` (a4663b13) | **Its assertion is stricter, and its staging weaker.** The node now judges a sighting by the same call with which it follows Basalt, so the old proxy cannot hold up only that. The test takes the very first answer, which a wrong node could pass by luck. The custody bench's `only_the_account_and_the_transaction_of_an_unjudged_sighting_…` holds that state for certain, but not through HTTP. We left it so. |
| The other deposit tests in a4663b13 | As strict for the new rule, under which an answer binds only once it is not provisional. An announcement now outlasts its node only once it is sealed, which is a weaker promise and says so. The test of every route stopped following its stream past the seal. Reading that showed a fault in the product: a stream sent no event when a payment ceased to be provisional. |
| 274f90cd | As strict. It adds tests, and the one on a body's flags now supplies the bytes that a flag announces. |
| `bad_disk.rs` (31d2893d, 4cc9996a) | As strict, once the second commit wrote the spoilt record back. It compares all of the record but the count that every start raises. |
| `flood.rs` (4efec872) | As strict. It drops a wait for stamps that are no longer made. |
| `http.rs` (ac607162, 28de3352) | As strict. New routes get their required parameters, and must then say `not_ready`. |
| The twins in `members.rs` (28de3352) | Stricter. The twin must first be kept out. After the override both copies run, and every old assertion stands. |
| `scenarios.rs`, `roles.rs` and the replica's forgery (28de3352) | As strict. The first lists one more call exactly, and the second puts a key's two holders on two machines. The third fills the pool to its new limit, and would fail if the pool had room. |

## Two deposit tests restored

**`nor_does_it_leave_out_one_output_…` holds its state for certain again.** The wiped node first reads Basalt with no peers, so it knows the forwarded payment and no watch. It then gets its peers back, behind a proxy that withholds the payment's block.
The test asks only once the proxy has seen the node try, and demands `not_ready`, as it did at 4e7d5a0f. It keeps the later demand that the full answer is then the same as before the wipe.

**The announcement's test has its ten immediate kills again,** as `…_outlasts_a_kill_that_follows_its_answer`. One difference remains, which the design forces. The release waited for a peer's copy before it answered, so the node could stay dead.
A node now answers at once and calls the entry provisional, so the node comes back with its disk. The other test covers a node that stays dead once the watch is sealed, and the guide now says when to announce again.

## The judges since 4e7d5a0f

Every edit up to 4cb5b7f1 in `testing/oracle/src`, `testing/sim/src/check`, `testing/checker/promises` and `testing/promises/checks` was checked independently, by reading. The parsers that moved to `reader` were not compared line by line.

| Change | Verdict |
|---|---|
| The checker's `cold_devices_wait` | **It could miss a power cut, and is tightened.** It looked for a count of rebooted devices that equals the threshold, so one fault that rebooted more was never judged. A new planted fault shows that. |
| The promise check's excuse for a reboot | As strict as the rule allows. It applies only if one fault reboots a quorum, and ends at the first operator's word, although eight are needed. Fewer reboots excuse nothing. In that very span `cold_devices_wait` demands that nothing new is final. |
| The simulation's wait for cold devices | As strict. It replaces the wait for new disks, and a device that stays cold fails the run. The operators' overrides are [judged above](#three-allowances-taken-back). |
| `knows_payments` and `payments_stay_known` leave out provisional reports | Looser, as the new rule forces. Neither they nor the simulation's `sightings` demand that a payment ever ceases to be provisional. The stories in `deposit_log.rs` do. |
| A skipped set on a starved machine | Looser. A stalled disk now counts like busy cores. Either only turns a failure into an undecided promise, and never into a pass. |
| The higher limit of a numbered address | As strict. The oracle works it out by itself, and a plain address has its old limit. No judge holds such a charge to the market fee rate; the custody bench does. |
| A watch's fee | New. The oracle and the checker take the stated fee, with a floor of a transfer's. Only the promise check works out its price. |
| Duplicates, in `is_settled`, `search` and `only_signed` | As strict. A payment must still be saved under one of its tries, every nonce must be used up, and each duplicate must be one that its owner signed. |
| Lapsed flags, every header's `holder`, the newest set's handover, and a halt after a recovery | Stricter. None of these was judged before, or only at an election's last block. |
| `formats_match_version`, and `every_boundary` without its test of the version | As strict. The first adds the extension's rules. Every genesis is of version 2 or later. |
| `acts/upgrading.py` (fb8d86b0) | As strict. It still fails unless over half of the 8,000 UTXOs are left to sweep, and unless each node says that it has begun before it is killed. About half of the kills now hit the conversion of the files, and not the rows. The release must still exit with 1 and set no store aside, and must now name the version. |

## From 4cb5b7f1 to 1abb161a

Every edit in that range to the judges and to the tests on real processes was checked independently, by reading.

| Change | Verdict |
|---|---|
| The list of skipped sets, in the oracle, the checker and the promise check | Looser only as the new rule forces: a payout that stays may list exactly the next whole part. A history without parts is judged as before, and a handover to a set that is already named is now a breach. They ask that a set beyond the part took office at some time in the run, not before the payout. None limits a handover to one part, since the release's may be longer. Only the checker has planted faults for this. |
| A deposit's fee, in the oracle and the checker | As strict. It is still one exact amount, and the same one without parts. The promise check already went by the payout that names the address. |
| The checker's `power_cuts` | Stricter. It drops only a second cut within one cold span, and the first demands more. |
| The checker's "a payout for nothing" | **It was not taught the rule, and accused an honest part.** It now accepts a payout that lists exactly a whole part. That change has planted faults, and no second reader yet. |
| The wait in `lists.rs` | Stricter. The old text also matched the plan, which is printed before the command follows any payment, so the nodes could be killed too early. The new line is always printed, because the last submission raises the count of tenths. Every assertion stands. |
| `nor_does_it_leave_out_one_output_…` | Stricter. It holds the unjudged state for certain, any list at all fails it, and the later answer must still be the one from before the wipe. |
| `lose_answers_to`, and `has_spare_rig` in `play.rs` | As strict. The proxy drops the same answers for its older caller, and the tests keep the rig that they had. |
| The tests of receipts, of leading zeros, of the announcement and of the calm | New. They replace nothing. |

## From 1abb161a to eaa34280

Every edit in that range to an existing test or judge was checked independently, by reading. No rule was broken on purpose to see a restaged story fail. The golden OpenAPI file was not compared line by line.

| Change | Verdict |
|---|---|
| `a_hostile_minority_adds_some_seconds` (21db4b11) | **Weaker, and restored** in 3ce20baf. Spacing its blocks changed the workload, and hid [a real fault](tests-that-failed-by-chance.md#stories-that-depend-on-their-draw). The story is again what it was. Its 3 s hold for its one draw, and are no bound of the design. |
| The oracle's daily limit | **Weaker, and repaired** in edd15be1. It took any limit with the right halves, and began its count again whenever the number changed. So payouts could have posted an odd and an even limit in turn, and never been counted together. It now begins again only with an amendment that it has worked out itself. |
| `a_payment_whose_node_was_wiped_…` | As strict. It announces to the other follower once that has read Basalt's tip, and both assertions stand. It no longer announces by chance to a node that is behind. |
| `the_old_disks_of_both_layers_do_not_undo_a_seal_…` | As strict. The withdrawal's seal still survives on one store alone, and the others must still not answer without it. The wait only keeps a later seal from being lost with every copy, which was never its subject. |
| `a_pledge_that_has_outlasted_the_emergency_binds_a_new_disk` | As strict. It still waits for both pledges and for the end of the emergency, and asserts what it did. The pledges must now outlast a restart too. Its case of a lost machine asserts only that the device stays cold, and not why, as it did before. |
| `spoil_lock` | As strict, and the change was needed. Testimony is now signed, so the liar signs its spoilt lock with its own key. Otherwise the lie would be dropped as a forgery, unheard. Every host that hides a lock is also a spoiler, so the reordered branches choose as before. |
| The simulation crashes a host on `StoreError::Corrupt`, with no incident | As strict. In the simulation only `spoil_reads` can cause that error. A row that is missing or does not decode is `Unreadable`, and still fails the run. |
| The simulation's excuse for a halt at unknown rules | As strict. It covers one reason, at a host that was not upgraded while another was. No older story upgrades any. |
| The checker's "a payout for nothing" (b1251118) | Looser, as the rule of parts forces. It excuses only a list of exactly one whole part, and `handovers_name_every_set` then demands that it is the next part and was due. **That second check reads only mined payouts,** so an idle payout with a needless part that was never mined would pass. A part is 378 sets by default. |
| `a_lone_coordinator_gets_its_fee_once_two_blocks_have_paid_nobody` (ea45661e) | As strict for the new rule, which also takes 3 s. Its second refusal comes after those 3 s, so it still shows that one block is too few. A new test shows that blocks alone are too. |
| `nor_does_it_get_honest_devices_to_evict_its_own_forward_…` | As strict. It has the same staging and bound, and shares them with a new expected failure. |
| Approvals in the checker's `devices.py` and the promise check's `replay.py` | As strict. Both still count every approval of a change of device, and leave out only those of amendments. Both judges hold every run to the daily limit of its genesis, so neither can judge a run that amends it. |
| `http.rs` and `proxy.rs` | As strict. A wrong method must now get exactly 405. The proxy changes a status only if a test has turned the answer into an error. |
| The lab | As strict. The time to start is longer only with separate signers. The benchmark of reads now waits for its follower before each fault, so a slow recovery from the last fault no longer shows in the next one's figures. |
| The golden files of the store and the wire | Rows were added, and the record, the deltas and the messages of a cold device grew with their formats. No sample was dropped. |
| The other edits to unit tests | As strict. They pass a new argument, fill a new field or share a helper. |

## The promise check since 58308ab1

Every edit up to f24b9af4 to the existing code of `testing/promises` was checked independently, by reading. We played no act and planted no fault. [Its own entry](promise-check.md#three-parts-and-a-check-for-what-a-record-can-show) gives the reasons.

| Change | Verdict |
|---|---|
| `every_boundary` counts a paused signer as away | As strict. No older act pauses a signer, and a pause excuses nothing unless it takes a quorum away. It counts from when the last signer has the order. |
| `dear_market` excuses a late handover | **A new excuse,** for that act alone, from the rise until the next calm. It does not excuse a set that was never seated, a skipped set that no handover names, or a mined payout that was free to hand over. It does not check that the market was the cause, and it lasts some seconds longer than the high market. |
| `feed_exact` | As strict about what an entry says. The amount and the address come from Basalt, and the customer from the recorded offer. It takes any payment that the record lacks, and not only one whose call timed out. `feed_complete` does not demand such a payment. |
| `replay.renew` | As strict. It still works out one exact set, and both clauses match [the format](../../docs/formats.md#renewals). |
| The seven acts of `FORGETTING` | **The assertions are the same, and the coverage is not.** Twelve of the fifteen devices now have separate signers in them. So no whole check plays them on a quorum of ordinary devices, or after the splits, lost disks and deep reorg of `faults`. They gain upgraded stores. They had passed before they moved, and `--acts` still plays them on ordinary devices. |
| `plant.py` | **Slightly looser.** No fault was dropped, and every check that is named must still complain more. But a fault that is planted and not seen in one part now passes if another part catches it. That miss is only printed. A pattern that matches nothing exits with 0. |
| The wait in `fortnight` | **Easier for promise 7,** and as strict for reclaims, which are its subject. Its timing changed after an undecided verdict, so that no whole term passes without devices. The act was new, so no older coverage is lost, but the later `held` does not decide the case that was undecided. |
| The checks that moved from `judge.py` to the list | As strict. A script compared all 139 older promises, and none lost a check or changed its title. |
| `votes_lower_the_rate` | Stricter. The live check stands. The new part is skipped in a run whose operators force a vote. |

A check now counts as exercised if any part exercised it, and a complaint in any part still breaks its promise.

**The payroll's benchmark (859530b4) became easier twice after a miss.** It took 8, 7 and 7 blocks at 20× speed, and then 11, 9 and 9 at real speed, where other accounts took 300 places of each block. It met its seven at real speed with 15.
The reason is sound, since 6,000 withdrawals cannot fit seven blocks of 700 places, and 15 is what the runs at 20× had. The journal told all of it. The table of figures named the load but said only "met", and now gives both misses.

The two stories that d0a1ef6f restaged were [checked independently](attacking-old-payouts-and-flowing-sweeps.md#changed-tests), and we agree. It adds only waits for Basalt's height, and changes no assertion or seed.

## Damage to the store's new pages

`a_sound_page_in_the_wrong_place…` and `damage_that_nobody_reads…` find the bytes that they damage at other offsets, since pages have another layout. That was checked independently, by reading. They do the same damage, and no assertion changed.

## The promise check at 46b865c5

That commit [undid the four looser changes](promise-check.md#strict-again-and-a-fee-limit-that-binds), and was checked independently, by reading. So were the three later changes at the end of the table. The repairs are those that the readings proposed, and were not read again.

| Change | Verdict | Repair |
|---|---|---|
| A set may go unseated if its quorum was back for at most 8 s of its term | **Looser.** It did not test that the quorum was away when the term began. Nor had it any evidence that a seating works in 8 s, so `fortnight` passed by construction. | The verdict stays undecided unless the quorum was away then, and a later set is seated within 8 s of its return, less what other work took. The evidence is a node's status, which clients read more often than the committees. Promise 7 states the 8 s. |
| `flood`, `restored_wallet` and `hashrate_quits` moved to `operations` | **Looser,** as the move of `FORGETTING` was. It also gave every seed another order of acts. | They are back in their old places. |
| `plant.py` took any lookup error for a record with nothing to plant a fault in | **Looser.** A plant with a bug passed if another part caught it. | Only `needs`, or a search that finds nothing, says so. Any other error fails. |
| `fee_limit` subtracts users' fees and returned change, and holds each bucket to its half | Faithful to the rule, and stricter for each bucket. | Promise 49 says that the loss is net. |
| `tight_limit`, `a_restarted_node_forgets`, `FORGETTING` and `dear_market` | Sound. | |
| `drain_deposits` also waits for the mempool and the depositors (6c59197d) | The [diagnosis](promise-check.md#the-check-at-4a0445d1) is right. But `upgrade` makes a depositor that never runs, so each later drain would have waited a minute and mined some 50 more blocks. | Since cccac04b only running depositors count, and a timeout is recorded. No run had the mistake. |
| `test_amendments.py` spends halves of a limit, and its record has blocks (08e67ebe) | As strict. The new `fee_limit` had broken this test, which nobody ran before CI did. Every case stays, each bound is still tried at the limit and one satoshi over, and the posted limits are the same. | None. Its users pay no fees and it has no sweeps, so only real records and planted faults test those terms. |
| `an_address_is_called_good_for_twice_as_long` is planted only where a set has stopped forwarding | Sound. A doubled claim is false only once some address has expired. | |

## The judges and scenarios at 4a0445d1

These changes followed from [the last run of every fault scenario](final-checks.md) and from the last changes to the network. They were checked independently, by reading.

| Change | Verdict |
|---|---|
| `fee-limit.json` doubles the market (80c2e21e) | The workload changed, but the limit and the required evidence did not. The scenario no longer shows the limit stopping hostile devices alone, since devices now refuse that waste first. |
| The checker's `posts_a_price` (818ceb87) | It is looser for rises and stricter for falls, and is now the documented rule. It rounded a halved price the wrong way, which e775409b corrects. |
| Committees that take office as the lab stops (29f89128, 10bd438c) | The exception covers only transactions after the end, and the checker still derives the address itself. |
| A rich probe bids more (75502639) | No judge is weaker. The probe's ordinary requests are priced out less often, so they exercise that case less. |
| The cause `crowded_out` (3f636da8) | It changes the cause that is given for a wait, and not the wait. |
| The tests of compact blocks | They are stricter, and cover all three ways of falling back to a whole block. |
| `gossip_buffers`, and the adversary that rigs elections | Both attacks are as strong. Every message can still be asked for, and filled blocks are withheld too. |
| The promise check waits for deposits in the mempool (6c59197d) | It is as strict, and the diagnosis is right: the signers had 0.75 s between that payment's block and the 864th after it. Promises 40 and 125 do not state that limit, so their first verdict stands. A depositor that never ran made three acts wait a minute each, which cccac04b corrects. |

## A story of recovery took the wrong payout for its own

`during_a_recovery_an_old_disk_seals_no_rival_of_a_payout_that_it_has_forgotten` waited until two devices had a pending payout, and took the first block that they had pledged. After changes elsewhere had moved its timing, that held at once, for a block from before its fork. The members then had no rival to go over to, and the staging never ended.

It now waits for a pledge that the other fork lacks, and asserts that the recovery is still on. Its seed and its other assertions are unchanged.

## An overtaken run gave up on its first call

`nor_does_it_pay_a_reference_that_was_cancelled_meanwhile` failed once on a loaded machine. It held the slow run's first call open while another run was saved, and the wallet gives up on a call after ten seconds. A pause of eleven seconds gave the same failure. Starving 14 copies on one core had shown nothing, since those timed out elsewhere.

The gate now answers `not_ready`, which the wallet waits out. The other test that uses it passed even when the slow run had given up, so it now demands that this run succeeds.

## Since release 0.2.0

Someone who wrote none of these changes checked them, by reading unless a row names a planted fault. Up to 96155800, only the changes in this table were checked. Nobody else has read the two repairs.

| Change | Verdict |
|---|---|
| `expect_no_second_seal` (c7884bb2) | **Weaker, and restored.** Its stories no longer had to make the first seal, whose rival is their subject. Each now plays twice. In the new play the stalled devices go on before they are asked to abstain, and must seal. If a device does not wait for its frontier to be passed, all four fail with two seals of one number. |
| The stream's test in `customers.rs` (e76b2cea) | **It does not show its bug, and that is only partly repaired.** It passed four times of four on the programs of 0.2.0. A new unit test holds the stream to a saved deposit until it is final, and fails if a new customer is no event. No test is sure to fail if the API calls a saved, provisional deposit final. The unchanged test does fail on 0.2.0, but only because that release refuses `emergency_minority` in the plan, so we left that line out. |
| `pay_promptly_until` (c6fd621f) | As strict about payments, with the same limits. It counts them in Basalt's blocks, so it no longer also times how soon a node reads them. |
| `during_a_recovery_an_old_disk_…` (10880916) | Stricter. The pledge must be one that the other fork lacks, and the recovery must still be on. |
| `an_audit_passes_two_honest_changes_of_device_…` (5f9c0fc5) | As strict. The old assertion stands once the handovers are buried. Before that the audit may be undecided for one more named reason, and may never accuse. |
| The fuzzer's `api_client` (364c466d) | As strict. The seed that leads nowhere must now be refused. The sound seed is read as one page, so only the other one starts from the loop over pages. |
| The fuzzer's `wallet_list` | As strict. Every list is still written out and read again, now in two orders of columns. One order is skipped only if a reference would begin a comment there. |
| The gate in `overtake` (a4c8841b) | Stricter. The slow run has still begun before the other, learns nothing until that has ended, and must now succeed. |
| `stays_final`, `deposit_answers` and `audit_finds_thefts` in the promise check | Stricter. Besides their usual planted faults, they caught a changed customer, and a saved, provisional deposit that changed its amount or its state, in all four parts of a record. The last audit of a run must name a staged theft and nothing else. |
| `reaches(Saved)` and the assertion in `deposit_log.rs` (313b8488) | As strict for the new rule, under which a deposit is provisional until its sighting is sealed. A deposit that never becomes final fails the wait. |

With the product's part of 4ffddb34 to c95bc27d taken out, all nine of their new tests in `named.rs`, `record.rs`, `overriding.rs` and `sheet_tests.rs` failed, and the older ones there passed.

These are the later changes, up to 4e1aade8. The golden data were not compared line by line.

| Change | Verdict |
|---|---|
| The expected failures that became plain tests | As strict or stricter. Each demands what it did. The one of the vault's metrics now waits for them. |
| The tests that had demanded a bug: an aged deposit, a short memo, a doubled joint fee, a missing metric, a forgotten cancellation, a wiped node's feed and a forgery among old payouts | As strict. Each demands the right answer just as exactly, and keeps its other cases. The test of the feed no longer needs a peer's transaction, so it no longer shows that one is taken. |
| The judges under version 2 of the rules (bd409a87) | As strict. They still work out each credit exactly, and the checker also demands that the right payout posts the rules. |
| The simulation's `unforwarded`, and the lab's depositors (5a2c5d89) | Stricter. They wait for aged payments too. |
| `histories_complete` and `searches_complete` (4a3bf9ff) | They hold a listing to what any node had called saved before the call, which is the promise. The old header could be newer than its answer. Their planted faults were caught in every part. |
| The promise check's other changes (4a3bf9ff, 08d2b333) | Stricter, or the same. The planted faults for cancellations, cold devices and double credits were caught. The wait for a boundary is twice as long, but a miss now fails the run. |
| The lab's closing state (31e96206) | As strict. The balances and both chains are of one moment, and a run that cannot find one does not close. |
| Fuzzing without the debug assertions of redb (1f7d0285) | Looser for that library alone, which now runs as it does in a node. Our own assertions and all overflow checks stay on. |
| The tests of dead links (434a683a) and of a late forward (b838184c) | Stricter. The first now really download, and the second waits for the deposit itself. |
| Two independent cases, of a stuck sponsor and of expired addresses | Their copies only add `emergency_minority = true` to the plan. The thresholds and the verdicts are the same. |
| `halted_for_two_rewinds` (976dd35c) | As strict. The setup only moved into a helper. |
| `scripts/test-suites` runs fewer networks at once (4e1aade8) | No test's limit, workload or assertion changed, but the tests now meet less competition for the processor. That load was never staged, so no test shows how sweeps fare on a busy host. We did not check the diagnosis. |

## From 6dbef38f to 694e125e

Someone who wrote none of the product's changes read every change to a test, a judge or a promise, and ran none of the Rust tests. The golden data were not compared line by line.

The checks of promises 7 and 49 are at least as strict as in release 0.2.0. `fee_limit` is unchanged. `every_boundary` has the same limits, and excuses less for other work on the machine.

| Change | Verdict |
|---|---|
| The two expected failures about a denied seating (7390fa7b) | **Weaker.** They became plain tests by demanding only that the node knows its doubt. The status, the vault and the seals still show the old office. No test shows that, and none covers the alarm or the routes that refuse. |
| `after_a_long_outage_of_every_producer_…` (3590d12d) | **Weaker.** It failed when Basalt drew 144 blocks in the outage, and now mines up to the usual 160. No test bounds the lag after such a draw. |
| `the_wait_outlasts_a_strangers_payment_that_is_credited` (45c38d3b) | As strict, but **a part of its bug has no test.** A stranger's payment still ends the wait if it is the larger one, or is saved before the owner's is mined. |
| Amendments that wait side by side (87254137) | **It breaks promise 262,** that only one waits at a time. The oracle and the checker follow the new rule exactly, but the judge of the promises still has the old one. The exception in promise 49 can now apply in every block. |
| The two expected failures about wrong clocks, and the false halt (1de6e4dc) | Their assertions were unchanged, but they hid what was left: an error of under three hours, and a device that needs its operator. 71db784e gave each an expected failure. The simulation excuses a halt only at a host that had a false server. |
| A withdrawal to the winners' address (fc8c3a92) | A new test demanded that such a block is accepted at depth 11, and under version 1. 7212fec1 fixed the first, and made the second an expected failure. |
| Promise 69's three seconds (ad906d6c) | It was loosened to eight, and 14befbaf restored it. |
| Requests at a node that is cut off (b5e321fc) | Stricter about promise 77. Promise 187 is narrower, as its entry says: such a node relays a request, but answers `not_ready`. |
| Waste after a deadline, a skipped set's connector and the lab's scan | The old tests demanded the bugs. The new ones demand the right answers as exactly, and still show where forwarding ends. |
| The gift from a set that has left (ff7e21bc) | It now asks a device and not the policy, and covers four hostile devices where it had one. Five can still fetch the gift, as the threat model says. |
| The wallet's lists (abfc0235) | Stricter about slips. Lists that could not be told from a slip now need a total or quotation marks, and new tests demand their refusal without. |
| The two expected failures about resumed streams | They now give the node the undone payouts. A new expected failure covers a node that lacks them. |
| `forget_the_first_precommits` (a11f0fff) | As strict. The stalled device may have no seal only if it has no lock and the other seal is of a later round. The old case is still an expected failure. |
| The payment to a skipped set, and the pledge that outlasts an emergency | Both were restaged with the same assertions. The first one's old staging showed a bug, which has its own expected failure. |
| Final reclaims and stalled sessions (014ac745 to 694e125e) | As strict or stricter. At that commit, their three new expected failures were missing from the lists of open bugs. |
| The other expected failures that became plain tests, and the wallet's overstated heights and its walk | As strict or stricter. |

No new test asserts nothing or asserts real time. The test of a stop in mid-seal waits 15 s only to decide whether to stage it again.
The reader wrote [the times of faults](promise-check.md#seed-9413-at-6dbef38f) and [the checker's end of a run](final-checks.md#a-part-of-them-again-at-6dbef38f), and nobody else has checked those.
## After that review

- The two stories of a seating that survivors lack have their first assertions back, and are expected to fail. What the fix does give has two tests of its own.
- `after_a_long_outage_of_every_producer…` failed when Basalt drew 144 blocks for the usual 160, and was given the usual number. Producers catch up only as far as Basalt's blocks bear out, by design. The draw that failed is kept as a second story, which allows just the missing blocks' time.
- `no_device_steps_in_while_the_leader_replaces_a_payout_of_sixty_inputs` counted 318 signatures for 257 inputs. A Basalt block had spent the baton 20 signatures into a payout of 61 inputs, which so never reached the mempool. The count now allows for that one payout, and only if a block came while it was being signed.
- Amendments no longer wait side by side, and the missing open bugs are listed.
- Someone else read the harness's new times of faults and the checker's new end of a run, and found both as strict. Nobody else has read the first three changes of this list.

## Since ab1451a9

Someone who wrote none of these changes read every test and judge that lost or changed a line.

| Change | Verdict |
|---|---|
| The expected failures of `slow_devices` (14e692f4) | They demand all that the two eased stories had, under more draws. But an expected failure guards nothing, so **no passing test bounded a wait beside a pending payout.** `some_draws_keep_every_wait_within_its_limit_…` now demands both old limits in the old staging. One of six draws must keep each, where the old stories had one fixed draw. |
| The payment to an address whose node lost its disk (14693ac1) | Stricter, since its keepers are killed too. The simulation keeps the case in which they live. |
| The slow server's estimate, and the audit of an emergency (27980580) | Stricter. Each keeps its assertions and gains one. |
| The waits for deposits (03805ec4) | Stricter. A txid must now be reported as the payment, where any mention had passed. The sponsor's and the eclipse's old tests are the same. |
| Two expected failures about months (c668c8c6) | They pass with their assertions unchanged. |
| `the_balance_sheet_counts_a_stuck_deposit_as_lost_too` | As strict. It now reads the figures that are shown, and demands the exact loss in both. |
| `a_saved_deposit_is_final_although_its_sighting_is_late` | Stricter. It now stages the late sighting. |
| A statement's last second (85153dbe) | The old assertion demanded the bug. The new ones are as exact. |
| A cursor of deposits at a node that never read its branch | **A trade.** The old test demanded a refusal, and the new one demands a list that repeats a deposit. It is as strict about skipping one, and release 0.2.0 could repeat one too. |
| An acceptance that outlasts a restart | Its fix was undone, so it is an expected failure with the same demand. The taking back has a stricter test, and the golden store loses only a table that no release had. |
| The stand-in servers of `forgeries.rs` | As strict. Their genesis now names their first block. |
| The judge of skipped sets (479c2b04) | The old one accused a payout that was sent before the set was seated. **The first replacement was weaker,** since it also excused emergency payouts from after the seating. It now accuses those, and its test has one. |
| A stuck deposit in the audit (49d24cbb) | Its fix was undone, and two tests went with it. The balance sheet's test is an expected failure again, with its stricter demand. The audit's half of that bug has no test of its own. |
| A higher fee beside a held payment (592e6d06) | A rerun that names no fee now keeps its old offer where it was refused, and the test demands that. **It had dropped the rerun with the same low fee,** which we put back. The tests of lists only gain cases. |

## From 88e561aa to b2a20285

Someone who wrote none of these changes read each change to the three judges, the attacks, the simulation's own code and the list of promises. No scenario lost a line.
Of the Rust tests, the reader compared the names of those that were deleted with their successors, and read only a few bodies. The golden data were not compared.

| Change | Verdict |
|---|---|
| `events`, after seven undone payouts | **Weaker, and restored as far as the new ids allow.** It counted any seven payouts that were ever undone after the payment was told, and let `confirmed` repeat alone. It now demands that the seven newest of that listener were undone since it heard of them, and repeats `confirmed` only after `paid`. Three new tests hold it to that. The new `events_corrected` demands that no listener is left with an undone txid, which nothing had checked. |
| The words of promises 36, 97, 246, 247 and 292 | **They had been edited, although the list is frozen.** The old words are back, with remarks that name the successors. |
| Promises 73, 100, 165, 166, 198, 199, 226, 243 and 250 | **Each had become narrower with no remark.** They now have one. Two are real losses: a large deposit waits while only the script can be signed, even in a halt, and two repairs of release 0.2.0's data went with their tests. |
| Promise 229 | **Weaker, as its remark says,** for a reference such as `5e3` that an earlier release paid. No successor covers that. |
| `fee_limit` | Its code is unchanged, but **the new default had doubled its bound.** The harness now founds its networks with the 5 BTC of promise 49. |
| `memo_addresses_buried`, and the burial and the memo in `baton_goes_first` | Their route is gone, and a test demands that. The checker now holds `/vault` to the block of the handover in both directions, where it allowed five more before an old address went. Only Rust tests check that the address for top-ups is buried, as before. |
| The fee cap in the oracle and the checker | Replaced with the rule. The bound is twice the run's highest market and at least 1,000 sat/vB, which was the default cap, so it is the same in a run that stays under 500. The checker's tighter band around the market of the moment is unchanged. `every_boundary` is stricter, since a dear market no longer excuses a skipped set. `dear_markets_are_paid` asks for only one payout in each dear spell. |
| The checker's least price | **Looser under 2 sat/vB,** where it now allows 0.075. That is the new rule exactly. |
| A laggard's halt in the checker | Narrow. It needs a genesis of version 5, a node that was never upgraded, a tip at or below the amendment and one of two alarms. Its planted test tries all but the version. It does excuse release 0.3.0's false `baton_lost`. |
| A payout that only posts rules | As strict, since only the first payout under new rules has that reason. It had no test, and now has one. |
| A young coinbase at an old address, with one fee output | As strict, since Basalt forbids the sweep. The oracle had a planted test. The checker had none for this or for a premature spend, and now has both, at 99 and 100 confirmations. Its excuse for the fee output is still untested. |
| Named withdrawals in the checker's bounds on a balance | As strict. Without named requests the bounds are the same, and with them they span the same sealed blocks. |
| The attack `BurnLimit` | As strict. The builder now refuses it by the script, so the attack builds that forward itself. The simulation still demands its refusal. The other attacks only moved. |
| The hostile peer that answers `/meshsub/1.3.0` | As strict. It only accepts the node's own stream, and its attacks still go by 1.1.0. The fuzzer now opens with 1.3.0, and no longer with the 1.2.0 that release 0.3.0 speaks. |
| The tests of our own Noise | They went with that code. The test of a malformed payload on a real node stays. |
| The simulation's operators | **They can hide a little more.** They now force an override that a device which is ahead has held up for 10 s. They still name the true newest seal, so only the stories in `overriding.rs` try a wrong name. |
| The conditions of a schema in `answers_match_openapi` | As strict. The only condition is in a signed request, whose own list of fields is still closed. |
| The wallet's cancellations in `only_signed` | As strict. The harness reads them from the same file, but earlier. |
| `wallet_once`, for promises 84 and 222 to 224 | The judge is unchanged. Its clients no longer run a payment without a reference on a second machine with any hope of paying it, since the wallet refuses that. `--new` on a second machine pays twice, as promise 319 says. |
| The expected failures about false branches | Several became one, about a false deposit. The lasting halt that a longer false branch causes on a network without a block key is still a risk, and no longer has a test of its own. |

The harness itself had two slips. It gave `--new` to the wallets of releases, which refuse that flag, so the act `upgrade` would have lost their payments without a reference. It also waited in vain for ids of three bare counts at the end of each run.
The judge's own tests now also demand that each test which a promise names is in its file.

The harness then made short runs on a development build of afecb0c6. These are their first verdicts. **Nobody has run a whole check.**

| Seed | Acts | Verdict |
|---|---|---|
| 401 | `restored_quorum`, `restored_wallet`, `deep_reorg` and `dear_market` | None broken or undecided. 123 promises held wholly or in part, and 69 were not exercised. All 22 faults that were planted for events, formats, boundaries and dear markets were caught. |
| 402 | `upgrade` from release 0.1.0, `separate_signers`, `other_machine`, `awaited_deposit` and `amendment` | None broken or undecided. 129 held wholly or in part, and 63 were not exercised. |
| 403 | `operators_pause`, `tight_limit`, `hostile_minority` and `robbery` | **Promises 130 and 264 broken,** by 36 of 63 answers in `pause_lasts`. 127 held wholly or in part, and 63 were not exercised. |

In the last run, each pause stated an end 2.4 to 2.7 s too late, where the judge allows one second. That is how long the nodes had run before genesis's `start_ms`.
`by_the_chain` in `replica/src/clock.rs` starts at the first block's time even while that is in the future, and then gains steady time, so it stays that far ahead until a restart. `until_ms` follows from it.
By the code, the pause itself still ends on time, since its steady time is counted too. That file is the same in release 0.3.0, and a whole check restarts every node before it pauses one. The bug is open, and the judge is unchanged.

The pause that was stated too late has since been mended: no chain time passes before the network starts. A unit test of the clock failed without that. The act was not played again.

## From 7b7bef87 to a2fa3cde

Someone who wrote none of these changes read the changes to the judges, the attacks, the simulation's own code, the list of promises and the tests in `tests` folders. No scenario lost a line.
The reader built no Rust and played no network, so every verdict on Rust comes from reading. Of the unit tests inside `src`, and of the golden data, only the deleted names and rows were compared.

### Weaker, and mended

| Change | What was wrong, and what holds now |
|---|---|
| `cold_devices_wait` and `cold_devices_answer_nobody` in the promise harness | Any reboot without a producer was judged for only 8 s, and never for its seals. That included the power cut among nodes of release 0.3.0, which must still wait for operators. The act now logs `members_vouch` where it leaves the devices to the members, and only that ends the wait. The planted fault is the old one again. |
| The outages that excuse a set which never took office | **This code had not changed, and had become an excuse.** A rebooted quorum counted as away until an operator spoke. After a power cut with no operator, it stayed away for the rest of the act. It now comes back 10 s after the members' word, which is the figure of promise 330. |
| `safe_to_forget` in the checker | A set that was said to have 1 to 329 sat at risk was no longer judged. It is again. |
| The words of promises 274 and 326 | They had been edited, although the list is frozen. The old words are back, with remarks. The audit's pass in an emergency has its own promise, 358. |
| Promises 9, 98, 111, 201, 211, 213 and 214 | Each had become narrower with no remark, and now has one. |
| Three open bugs that left the README with their expected failures | None is wholly gone, so they are now among its limits. An override with `without_members` still loses what only a stopped follower holds, and its test now stops before it gives that flag. A skipped set's connector and a stale forward still do harm under the older rules, where a stale forward now holds up deposits even while payouts go on. An address whose watch is not sealed now has no copy at all. |

`PowerCuts` in `test_judge.py` has a test for each of the first two rows. Both fail with the judges as they were. The changed act has not been played, and the checker's change has no test of its own.

### Weaker, and left so

| Change | Verdict |
|---|---|
| The audits of a written history | They had to pass, and then only had to end, even with code 3, which accuses an honest history. After this review the test refuses that code, but it still asks for no pass. The demand was dropped before the audit was moved to a node that has every block, so even a pass may be possible again. |
| The audit's test of an emergency | It gained five false sets of words. It lost the node that hides its newest blocks, which as an expected failure it had never reached. No test now gives true words beside a chain that lacks their block, and that is the one lie which a node can tell alone. |
| `compare_feeds` | It is new, and demands payment only before its two deep reorgs. Nothing records which seeds had not recovered by the end, or why. `lose_deposits` and `reorganize_in_an_emergency` still demand payment after deep reorgs. In an amended network, its last check also excuses any credit that no feed has reached after such a reorg, whether or not that account has an older set's deposit. |
| Four connectors in the oracle, the checker, the harness and the simulation | They allow four under any rules, although older rules give a set one and must sweep its spares. So they would miss up to 990 sat at each old address of such a network. |
| `stale_forwards` | All but one of its tests now run under version 3 only. There they are stricter, since a deposit must arrive in three blocks in place of four, and a raise comes sooner. The tiny payments fell from 1,600 to 1,420 sat with the smaller memo. The three tests of spares moved to `connectors.rs`. Empty blocks may now raise a forward up to its limits, where they could add only a quarter, and that is the new rule. |
| The list of deposits under reorgs | It allows repeats and stops after three reorgs, since a list now starts over. It still demands that nothing is left out, and a second test fixes the exact order after a restart. Promise 73 and the changelog say so. |
| `cold_devices_wait` in the checker | It judges a power cut only if over a third of the weight rebooted too. That is the new rule, but no file in `scenarios` does so, and only the two cluster tests of operators can exercise it. It does not judge a cut while members are merely away or on release 0.3.0. The oracle has never had this check. |

### As strict

| Change | Verdict |
|---|---|
| The simulation's operators | Stricter, since none acts while the members should bring the devices back. They may override a cold device with a floor, which is a state that did not exist. They add `without_members` whenever no vouch has come, as an impatient operator would. |
| `run_without_vouching` | Each test that uses it keeps its assertions for the case in which members cannot help, and `power_cuts.rs` has the other case. The story of forgotten first precommits now plays both. |
| The judges of feeds and sightings | The feed's judge is stricter: it remembers all that any node has said, and holds it against the sealed credits. The sightings' judge excuses a node that lacks old blocks, and one that has joined while it says that it cannot tell. A joined node that denies a payment after its backfill still fails. The feed's last check uses `first_height` only to choose whose blocks to read. |
| `stuck` in the oracle's books | The sum must still be exact, and the new term is bounded by the advances whose deposits await a sweep. |
| Promise 187 and its successor, 334 | The successor keeps the rule on requests and adds answers. Its test also demands that no balance is shown. The test of every route's readiness now asks for blocks above the seal, since sealed ones may be shown. |
| The other expected failures that were removed | Those of the power cut, of the stuck quorum, of low estimates, of a stale forward with no payouts and of a quorum lost in a seal now pass with their old stories. The last asks only for what is final. |
| Tests of keepers, guesses, the wait for peers, the repair of release 0.2.0's watches, and the floor in `seal` | They went with their code. The changelog has a step for each loss, and `floors.rs` tests the floor where it now lives. |
| Tests that moved to `Network::released` | They keep their assertions for the sets that still have sightings, and `saved_deposits.rs` covers the others. |

## After that review

Both expected failures that had left while their bugs remained are back: the override without the members, and the skipped set's connector. Three of the review's points stay open. The audit's emergency test has no node that hides blocks, `compare_feeds` demands no payment after its deep reorgs, and the judges allow four connectors under old rules.

`nodes_that_also_have_that_devices_hot_keys_get_no_theft_signed` ran for a fixed minute, in which one theft no longer got a turn once two more had been added. It now runs until each has been refused on its merits, and demands the same as before. Nobody else has reviewed that change.

## From c63d18d9 to fd0a9ff6

Someone who wrote none of these changes read those to the oracle, the checker, the reader, the simulation, the promise harness and the lab, and every hunk that removes a line from an existing test. The lab's written histories and the golden data were not read.
The changes brought spenders, enrolments, pruning, relays, proofs of balances, consolidation, new bids and the audit of snapshots. No test was deleted, and no scenario lost a line. **Nobody has played the promise harness on them.**

### Weaker or wrong, and mended

| Change | What was wrong, and what holds now |
|---|---|
| Consolidations in the checker | They passed in the whole of any run that ever posted version 3, even before the posting, and also under `no_consolidation`. A fee output to the baton's own address now needs an earlier payout that posted those rules, or a genesis that has them. |
| `sweeps_whole` in the harness | It had not been taught the rule. It would have accused an honest consolidation, and let a recycle burn a fee output that was sent for one. It now asks what the checker asks. Two of its three new tests fail with the old judge. |
| The harness's table of errors | It lacked `pruned`, `over_limit`, `not_a_spender` and `spender_revoked`. A joined node now says `pruned` of older sets' payments, so even a run in which nothing prunes could have been accused. |
| The list of promises | Promises 359 to 389 are new. Promises 6, 47 and 127 name their successors. Promises 7, 26, 53, 68, 71, 77, 78, 88, 102, 124, 129, 159, 174, 189, 191, 226, 254, 258, 317, 339 and 357 had become untrue or narrower with no remark, and the remarks on 111 and 211 were out of date. The first words of 359 and 360 claimed more than the rules give, and the independent test of enrolments corrected them. |

Four of those are real losses. Pools without signers lower the share of the hashrate that an attacker needs (53). Hostile devices can make a large recycle's sweeps pay a quarter over the market, where it was a tenth (159). A signer's node with no section `api` loses its public port when it gets a separate signer (254).
And at a node that prunes, `wallet reclaim` without `--scan` can succeed although an older payment is left (88). That was found by reading.

### Weaker, and left so

| Change | Verdict |
|---|---|
| The test of `election_unseated` | It moved to version 2, since under version 3 a key that never signs cannot win. No test now looks for that alarm under version 3, where a winner can still stop its signer. |
| The checker's probe at nodes that prune | They are only polled, so they get no requests and no client that roams. A null is excused up to the height that the node itself says it has pruned, and nothing holds that height to the 2,016 blocks. The simulation's own test does hold a node to its base. |
| The probe and the lab's clients with `separate_signers` | Those nodes now only relay, and three followers that no event names answer the clients. So such a scenario no longer asks a node that a fault has hit, unless it sets `signers_answer_clients`. The tests in `separate_signers.rs` and the promise harness keep nodes that answer. |
| Enrolments in all three judges | They elect by the keys that blocks list, and none checks an enrolment's signature. The oracle and the checker take that list from a node. Only the chain's own tests would see a forged one accepted. |
| Consolidations in the oracle and the simulation | Both are stricter than before about which fee output a sweep may burn. Neither asks for version 3, the key path or a whole batch. |
| The hard hour | It now consolidates, so its recycle moves fewer UTXOs than it did. `whole-recycle` and the other presets that measure a recycle still move them all. |

### As strict

| Change | Verdict |
|---|---|
| Elections in the three judges | They follow the new rule, and each has it in its own words. The checker's test of a successor gained the case in which it has not enrolled. |
| The branches that the lab and the staged tests forge | They now carry enrolments, so that they can still win. The lab's branches leave out those of pools without a signer. |
| The simulation's feeds | A host may say `pruned` only if it was told to prune, and what it keeps must equal that part of every other's. Half of the runs of `join_by_snapshot` now have such hosts. |
| The attack on sweeps | It falls back on the baton's address only if the first retired one has no batch. |
| The probe at relays | It passes over them, since they have no public port. It had crashed on one. |
| The wallet's unread flags | `balance` now reads `--genesis`, so the test uses `payments`. |
| The test of aggregate keys | It no longer tries coalitions of one key, for which it now demands no answer. It gained keys that double or cancel each other. |
| The bursts' driver, the sizes of the index and the golden tables | They follow the new code, and assert as much. |

### The three older points

| Check | Now |
|---|---|
| The audit's emergency test | **Restored.** One node passes on the true words and hides its seals and blocks, so that only the words give it away. Another hides the blocks that a settlement relies on. Both are asked before an honest node is, since an audit remembers what it has checked. The test passed, and was not tried against an audit that ignores the words. |
| `compare_feeds` | **Restored.** It demands payment after its deep reorgs again, and passed on the 20 seeds that CI plays. Its last check still excuses an amended network's credit that no feed has reached. |
| Four connectors under old rules | **Restored in the oracle, the checker and the harness,** as far as each had been loosened. The oracle has a planted test of that. The other two have never counted connectors, and again take only one output of an old genesis for one. **The simulation still allows four.** The stricter check is two lines in `stranded_coins`, but every seed under the old rules ends by it, and there was no time to play them. |

## Two changes that nobody had reviewed

| Change | Verdict |
|---|---|
| `a_device_with_a_new_disk_takes_on_the_lock_of_the_others` (11ab7630) | **As strict about votes.** It asserts the lock later, once the device has heard the intact one. But its wait also ends as soon as the device may vote and give its word, so it still fails for one that could do so without the lock. It failed when we stopped locks from being taken on. It no longer says anything of the time in which only the members have vouched, and does not assert its comment's claim that the device is then bound to a descendant of the locked block. |
| The probe's bound on `pruned` (a5dde1c9) | **Stricter than before, and looser than promise 377.** Only nodes that were told to prune may now say so, and their height must be above 0 and an epoch below their seal. A height at an epoch's end passes even one block below the seal, whether or not that node has joined. Nothing in the probe counts Basalt's blocks. The promise check's `pruned_only_when_old` now holds nodes to the 2,016. |
