# Bug 2: devices with empty disks voted and vouched as if they had signed nothing

## How it showed

Eleven devices sealed a withdrawal, and a client was told. Seven of them lost their disks, and came back among the four that had missed the seal.
Together they sealed another history. After a deadline four were enough, by the emergency leaf. Two were enough to say for ever that the withdrawal was unknown.

## Cause

Every argument about quorums assumed that a signer of a seal remembers it. A device with an empty store began a blank record, and counted like any other.
The simulation lost only one disk at a time.

## Fix

A device counts for nothing after a start until it has *rejoined* (`replica/src/signing/rejoining.rs`). It asks the other devices for their newest seal, their lock and their
pledges, fetches the seals, and locks on the newest polka as if it had precommitted it. Five devices that have themselves rejoined are enough, since they include a signer of every seal.
A device with a new disk must also hear seven that have kept theirs, so that two of those may lie.
Failing that it needs all 15, of which five must have kept their disks, so that one signer of every seal has. If 11 disks are new, only the operators can say what the newest seal is.
A first start needs 11 devices with no seal at any of them or their peers, no payout on Basalt, and [a founding mark](#the-false-first-start).

After a deadline, a device with a new disk votes only once it has the pledges of eight others, which include a signer of every emergency payout. It may sign payouts before that, once [its last round has ended](#after-a-deadline).

The simulation has a new fault, in which all but one of a seal's signers get empty or old disks at once and start behind a partition.

## Cost

A start takes one more round trip. A device that has yet to rejoin does not sign payouts either. If fewer than seven disks can be reached and some device is dead, new disks wait for their operators.

One limit remains: three liars can mislead new disks.

## Tests

In `sim/tests/network/lost_disks.rs`: `seven_empty_disks_do_not_undo_a_seal`, `four_empty_disks_do_not_undo_a_seal_after_the_deadline`,
`the_empty_disks_of_all_its_signers_do_not_undo_a_seal_that_one_follower_holds`, `two_devices_that_have_lost_their_disks_do_not_vouch_for_the_past`,
`a_device_with_a_new_disk_takes_on_the_lock_of_the_others` and `a_device_with_a_new_disk_takes_on_the_pledges_of_the_others`. In `catching_up.rs`, the two tests with `missed_a_seal` in their names.

## Checked independently

Two attacks broke the fix, and both are mended.

- One lying signer and the four devices that had missed a seal were five that had rejoined. Six empty disks believed them, and the seal was undone. Hence the seven disks above.
  The tests are `one_liar_and_six_empty_disks_do_not_undo_a_seal` and `two_liars_and_five_empty_disks_do_not_undo_a_seal`. Those with three and four liars are expected to fail.
- A new disk whose Basalt server had stalled before the deadline saw no emergency, and voted without the pledges. A device now states its Basalt height with its memory, which counts only once the asker has read as far.
  The test is `a_device_with_a_new_disk_takes_on_the_pledges_though_its_basalt_server_has_yet_to_reach_the_deadline`.

## Seven disks, and not eight

That repair first asked for eight disks, and so survived three liars. It caused a new bug: with four devices dead, four that had been wiped never rejoined, although 11 honest devices were connected.
The cluster test `a_late_deposit_waits_for_its_own_signers_holds_up_nothing_and_is_credited_after_its_sweep` failed that way at f77950e, when its last kills came before the wiped devices had rejoined.

No rule can have both. To the four empty disks, seven honest devices look exactly like three liars beside the four devices that missed a seal. We left the cluster test as it is, and lowered the number to seven,
because the documents at c5b4744 promised progress with 11 honest devices, and did not promise one history once seven had lied or lost their disks. This takes back part of that repair. `three_liars_and_four_empty_disks_do_not_undo_a_seal` passed with eight, and is now expected to fail.
`four_empty_disks_rejoin_by_themselves_while_four_other_devices_are_dead` shows the stall without a race. The change was checked independently, by reading: with no liar it cannot undo a seal in any federation.
Thresholds below 11 of 15 allow for fewer liars beside new disks, and 10 of 15 or 5 of 7 for none. With four devices dead and five or more wiped, the wiped ones still wait for their operators.

## The false first start

Until a payout had been mined, 11 empty devices that could reach no seal took the network for a new one, and denied saved withdrawals. So did old disks from before the first seal. Their disks, their peers and Basalt
showed just what they had shown at the real first start, so the difference has to come from outside those three.

`larkspur keygen` now leaves a founding mark beside each key (`node/src/founding.rs`). The rule for a first start applies only to a device that has its mark, and the node deletes the mark when the device
first rejoins, before any vote or answer leaves. The mark is not in the data directory, so neither an empty nor an old one brings it back, and founders have no new step. The other conditions of a first start stay, and a mark
names its own inode and time of birth, so that a copy does not count.

It costs a step where a key is moved to another disk or lies in a read-only directory, as under the service: the operator vouches for seal 0. A power cut before the first seal is now treated like any other.
The status and the log say what to do.

`empty_devices_do_not_take_a_network_that_has_mined_no_payout_for_a_new_one` was expected to fail and now passes. New are `old_disks_from_before_the_first_seal_do_not_found_the_network_again`, the two tests with
`wiped_before_the_first_seal` in their names, and on real processes `devices_found_a_network_only_once_and_after_that_say_what_their_operators_must_do`.
The first two keep the payout from Basalt, since a pending one is now [a second witness](03-old-disks.md#the-mempool-as-a-witness) that would hide a fault in this rule.

## Votes on their way

Two suspicions proved true, in a federation of 3 of 4. Two devices voted and were wiped, while their votes waited at a stalled third. That one had no lock to report, so they rejoined with none.
It then acted on the old votes, and they voted afresh with the fourth. With old precommits that made two seals with one number, and with old prevotes two polkas in one round. Old disks did the same.

Each device now reports its last vote. Every polka includes a voter among the devices that one rejoins from, so their votes bound the last round that can have had a polka: the *frontier* (`replica/src/signing/frontier.rs`).
A device that has started votes nil, and stays out of roll calls, until as many devices have precommitted in that round or hold its seal. It then takes on their locks again. It also votes nil in the next round and
in the first of the next seal, where it alone may have prevoted. Nil contradicts nothing and lets rounds end, so a device that the others need does not stall them. The frontier is the lowest that any sufficient set of answers allows,
so a liar that claims a late round can do no more than by staying silent.

That costs up to three rounds after each start, if the device's vote is needed. If fewer than five devices have passed their frontiers, the others wait as after a power cut. Memories have three more fields, in version 3 of the peer protocol.

The tests are `devices_that_are_wiped_while_their_precommits_are_on_the_way_make_no_second_seal`, its sibling with old disks, and `devices_that_are_wiped_after_their_prevotes_make_no_second_polka_in_that_round`. All three failed
without the rule.

## After a deadline

Eight devices can end no round, so at first no device waited for its frontier in an emergency. One that was wiped while its precommit was on the way then denied the seal that came of it, and signed emergency payouts without regard to it.

Now a device with a new disk gives no word and signs no emergency payout until it has passed its frontier. The others make that possible. A device that has prevoted, and has been asked for its memory for five seconds in the same round,
stops waiting for a quorum and precommits nil. Tendermint allows that at any time. A hostile device can ask too, but the wait outlasts the round's other timeouts, so it ends only rounds that would have failed.
Five nil precommits now end a round only once 11 devices have prevoted in it. Otherwise a minority could run many rounds ahead, and the frontier allows for only one.
A device that has kept its disk still does not wait in an emergency, which leaves [bug 3's second case](03-old-disks.md#what-remains) as it was.

It costs a wiped device about five seconds. If the others have stopped in different rounds, or some have not voted, the wait may need an operator's word.

`after_the_deadline_a_device_that_is_wiped_while_its_precommit_is_on_the_way_does_not_deny_that_seal` was expected to fail and now passes. It, `nor_does_it_sign_an_emergency_payout_that_could_contradict_that_seal` and
`after_the_deadline_one_of_the_last_eight_devices_is_wiped_and_they_pay_with_no_operator` each fail with their part of the rule disabled.

A wiped device could still forget its signature on an emergency payout whose other signers had yet to pledge. That has [its own fix](wiped-device-forgets-a-signature.md).

## Pledges

A seal that was begun before a deadline can end the emergency and leave later pledges open. A new disk took on none of them. It now takes on pledges whenever the deadline has passed at the address where the baton is buried,
and the next handover releases them. `a_device_with_a_new_disk_takes_on_a_pledge_that_has_outlasted_the_emergency` failed before.

A false pledge does keep a new disk from voting for seals, and we do not count that as a bug. It is taken on only once and only after a deadline, it stops no payout, and the next payout releases it, which anyone can cause with one withdrawal.
To ignore a pledge that few devices report would instead give up the case in which just one honest signer of the payout can be reached.
`a_false_pledge_keeps_a_new_disk_from_voting_only_until_a_withdrawal_is_paid` shows seals resume.

## The rules for rejoining, checked again

The rules above were attacked independently with tests, which found the three faults of the last two sections. The number of seven disks held. Five empty disks that come back one by one, and restart, do not count for each other beside
two liars (`two_liars_and_five_empty_disks_that_come_back_one_by_one_do_not_undo_a_seal`). With four devices dead, five wiped ones wait, and one operator's word is enough for them all
(`five_empty_disks_wait_for_one_operator_while_four_other_devices_are_dead`).

We also let every device rejoin at once, with no locks or pledges. The tests of seven empty disks, of four after a deadline, of seven and ten old disks, of one and two liars, of all the signers' empty disks,
of the lock and the pledges, and `devices_with_empty_disks_do_not_help_those_who_missed_a_seal_to_make_another` then failed, as they should. The three tests in which one or two wiped devices must not answer still passed,
because their six devices are too few for a roll call. So did the two tests in `catching_up.rs` in which all signers return with old disks. `four_devices_that_have_lost_their_disks_do_not_vouch_for_the_past` has the eight that a roll call takes, and fails in that way.

## The mark and the frontier, checked independently

Both were attacked with tests. These five faults were found and mended, besides [the one after a deadline](#after-a-deadline). Each test was seen to fail without its rule.

- **A device that had never run counted as a lost disk.** Simulation seeds 401190 and 401488 at a4afa75 wiped two more of four, and all waited for ever. When every device is heard, one with its mark now counts as having lost nothing.
  The test is `a_device_that_has_never_begun_does_not_count_as_a_lost_disk`.
- **A device deleted its mark before its record began,** if it first joined in the middle of a round. A crash then made it a lost disk. Its record now begins as it rejoins
  (`nor_does_one_that_crashes_just_after_it_has_first_joined_in_the_middle_of_a_round`).
- **A wiped device was `ready` while its disk still counted as lost,** so that wiping two more stopped the network. It is now `catching_up` until then (`a_wiped_device_is_not_ready_before_its_disk_counts_as_kept`), and [after a deadline too](wiped-device-ready-in-an-emergency.md).
  Two older tests waited for `ready` to catch the moment at which such a device rejoins. They now wait for that moment itself, and assert the same.
- **Restarts while the quorum was lost stopped 11 honest devices for good.** Six of ten restarted one by one, no round could end, and only four could vouch for the eleventh. Devices now give up a stuck round before a deadline as well
  (`devices_that_restart_in_turn_while_the_quorum_is_lost_go_on_when_the_eleventh_returns`).
- **A mark came back with a backup of the keys,** which is naturally taken before the first start. A copy no longer counts, on the same machine or another (`a_mark_that_comes_back_from_a_backup_does_not_count`).
  A snapshot of a whole disk still brings it back, and so does a backup of a mark that was made by hand. Such a device is one with [an old disk](03-old-disks.md).

Devices that claim a late round hold nobody up once five honest ones have answered (`devices_that_claim_a_late_round_hold_up_one_that_has_started_only_until_five_others_answer`). Three devices of four can restart in turn under load
(`three_devices_of_four_restart_in_turn_as_soon_as_the_last_is_back`). Both tests of the false first start fail if the mark is not asked for.

A device that has kept its disk still says `ready` before its frontier is passed, since it can answer clients. The runbook's restarts wait for `/readyz`, which fails until then.
We only read how the frontier follows seal numbers that go back: the next answers lower it. We also only read the case of a key directory that cannot be written. Its mark is ignored and stays, so the operator must delete it, as the runbook says.

## Giving up rounds, checked independently

**One repair broke.** A device with a founding mark had been excused from its frontier, since an unused key has no votes on their way. But a snapshot of a whole machine brings the mark back. Two devices of four that were restored
in that way while their precommits were on the way made two seals with one number. Once there is a seal, a device with a mark now waits for its frontier like one with an old disk. Its record still begins as it rejoins, which is all that the repair needed.
That costs a new device up to three rounds of nil votes, as after any start. `devices_that_go_back_to_before_their_first_start_make_no_second_seal` failed before this change. Nobody else has attacked the change.

**The same case stays open during the network's first seal,** and `nor_do_they_while_the_first_seal_is_being_decided` is expected to fail. The restored devices and those that missed the round are then a quorum with marks or disks
that show no vote. That is just what a real first start looks like, so only a first start that waited for every device could refuse it.

We read the giving up of rounds and the change to the veto for a second vote, a lost lock and a roll call that misses a seal, and found none. A round is given up through the usual timeout, so the nil precommit is checked against the record and stored
before it is sent, and it leaves the lock alone. A device leaves a round only after a quorum has prevoted in it, or to follow five others, one of which is honest.

Nor did we find a way for a hostile device to keep rounds failing. An honest device precommits nil no sooner than five seconds and one vote timeout after its prevote, which is longer than the wait for a proposal in every round.
In a trial that we did not keep, one device of four never voted and asked the others every 100 ms. The three went on sealing with delays of up to 1.5 s, with a tenth of the messages lost, and after one of them was paused for 15 s.

Seeds 401190 and 401488 fail at a4afa75 and pass at e42aa271, although the changes between the two may have altered what they play. The two waits that went from `is_ready` to `has_rejoined` are as strict as before: they end at the same
moment as they used to or sooner, and the assertions are unchanged. One of them stages the test that showed the second seal above. The copied mark was only read.
