# The anchor: a device that cannot be misled by its disk

## The problem

Eleven tests were marked as expected to fail for one reason. A device could not tell a restart from a restored disk. Distrusting every restart cost too much, so rejoining had three exceptions that trusted an unproved disk: hearing all 15,
the deadline, and a founding mark on the disk. Some of those tests lost a saved withdrawal with no liar. Each earlier repair had closed one case and added a mechanism: suspected seals, doubts, blank pledges and inherited pledges.

## The options

A small model gave the fewest machines that must be restored, with no liar, to break each promise at 11 and 8 of 15.

| Rule | Two seals | Seal against payout | Seal denied | Basalt height denied |
|---|---|---|---|---|
| Trust a durable file beside the key | 7 | 4 | 4 | 1 |
| An anchor in memory, and cold devices go on once all 15 meet | 11 | 8 | 11 | 8 |
| An anchor, and five warm devices suffice | never | 4 | never | 1 |
| An anchor, and eight suffice even after a deadline | never | 4 | never | never |
| An anchor, and a device pledges on its own server's word | never | 4 | never | never |
| What we built | never | never | never | never |

[docs/recovery.md](../docs/recovery.md) states the result. Its cost is that operators must speak when eight or more devices are dead or rebooted at once. We did not build seals by eight devices, because one liar could then make two histories final.

Taken literally, the last row freezes the vault when one of the last eight machines is replaced, since a cold device could never sign again. So a cold device signs a payout that five witnesses have pledged, and the burial of one that relies on its stamp makes it warm.

The anchor has one fixed path. With a setting for it, a key that was started in two ways could find an anchor that it had left behind. We chose `/dev/shm` over a runtime directory because every way of starting a node has it. A logout may empty it, which is safe.

## What we added while building it

- **The record holds the newest seal, and not only its number.** If the few devices that had a seal were wiped, their marks named something that no node had, and they waited for an override.
- **A stamp that is sealed ends the wait after a deadline.** The design had only the buried payout, which nobody makes while seals go on and nobody withdraws.
- **An unused key asks for no more witnesses than a seal needs.** With 3 and 2 of 4 and one device dead, a new device otherwise stayed cold, and seals stopped. At 15 devices this changes nothing.
- **Only two votes for different statements convict a device.** An honest cold device may vote nil, or propose again, where it has forgotten. The proof is logged, stored and passed among the devices. At first it was not stored, and an upgrade that restarts every device would have ended the alarm.
- **Pledges are bounded by refusing the 513th fork.** The old message cut the list at 64 and dropped the newest.

## What we got wrong

- **The frontier deadlocked at exactly a quorum.** A witness that has lately been cold may have prevoted on the next seal and forgotten it. We made the cold device wait for that next seal, while the open one needed its vote. Four devices of five that rebooted in turn showed it.
  The device now votes on the open seal alone as soon as its rounds have ended.
- **We asked eight witnesses for the frontier.** Each cold start moves that device's own frontier one round on, and without a quorum no such round ends. With five dead, the third device to reboot stayed cold. Five witnesses meet every polka, so they suffice.
- **A device looked for its frontier only after the payout was buried.** If its witnesses had rebooted by then, all could end up warm, voting nil for ever, and asking for no operator. In the first 700 seeds with reboots, 17 did not finish, and none broke safety.
  We read seven. Four had this cause, and in three, devices that refused to sign kept the payout from coming. The frontier is now sought from the start, and every wait that can last asks for the operator.
- **Writing the disk first at a start was unsafe.** [An independent attack](checks/attacking-the-anchor.md) killed the signer between any two writes. Failed starts ran a disk's counter ahead of the anchor's, and that disk later overruled newer votes. A start now writes the anchor first.
  The same attack found that the anchor won over a record that a cold device had written elsewhere, and that a word could count for a moment after its lease.
- **Our first model had one round,** in which a device that has rejoined never votes. Removing the rule about the deadline then broke nothing. It does once the seal may come of a later round.
- **We expected the bound to be tight for a denied seal.** At 4 and 3 of 5, one liar and one restore do not deny a seal, although they do set one against a payout.

While a veto of devices votes nil, rounds follow each other without a pause: 14,800 in 100 simulated seconds. Each costs a sync. We left that alone.

## What stays open

Three tests still fail at majority thresholds.

- `nor_do_four_liars_and_three_replaced_machines` is exactly at the bound.
- `nor_is_a_seating_denied_if_the_one_survivor_that_held_it_is_replaced` needs only a split, a deadline and one replaced machine. Just eight devices hold a seating, seven of them are cut off, and the eighth is replaced. The remaining eight see what they would if the seven had died before
  the seal was decided, and must then answer. We considered showing a seating only once eleven hold it, so that any five witnesses include a holder. Eight survivors that all hold it could then show neither committee, for ever. No saved withdrawal is affected.
- `nor_if_its_whole_machine_is_replaced` is the same for a settlement, and also needs a Basalt reorg six deep.

We made one more attempt at those two. Both rest on the rule that a buried payout makes a replaced machine warm, so we took that rule out and ran them. Neither denial happened any more, but only because no node answered again.
The three tests in which one to three of the last eight machines are replaced failed for the same reason. A withdrawal reaches the queue only through a node, and an operator who overrides the device knows no more than it does.
Refusing only the questions about committees would hide a seating without denying it, but the wallet asks those before it reclaims a deposit. So both tests stay.

With 3 and 2 of 4, two roll calls need not meet, and three older tests still show that.

## The tests that changed

A swapped disk now leaves the anchor, so many old tests would have passed without testing anything. "Machine" means that the swap also erases the anchor, and "both" that the test runs each way. Unless a row says otherwise, a test asserts what it did before.
Where a test waited for a restored device to be back, and the rules now forbid that, it gives the device 15 s to try. `expect_one_history` lets operators act only after it has compared the histories.

| Test in `lost_disks.rs` | Before | Now |
|---|---|---|
| `a_device_that_has_lost_its_disk_…`, `four_devices_that_have_lost_…`, `empty_devices_do_not_take_…`, `old_disks_from_before_the_first_seal_…`, `ten_old_disks_…`, `during_a_recovery_an_old_disk_…`, `after_the_deadline_one_of_the_last_eight_…`, `after_the_deadline_seals_go_on_…`, `even_if_the_fourth_…`, `nor_of_one_that_is_kept_back_…` | | Both |
| `two_devices_that_have_lost_…`, `seven_empty_…`, `seven_old_…`, `four_empty_…_after_the_deadline`, `one_liar_…`, both `two_liars_…`, `…takes_on_the_lock_…`, the three on a precommit on its way after the deadline, the other two of `restore_a_signer_of_an_emergency_payout` | | Machine |
| The three of `rejoin_with_clocks_behind`, four of `restore_a_signer_behind_a_stalled_server`, `a_payout_from_before_its_start_…`, `a_handover_from_before_its_start_…`, `a_wiped_device_seals_nothing_against_…` | The device rejoined first. | Machine, and it only tries to. |
| The four of `restore_a_signer_with_its_clock_behind` | A seal followed within 60 s. | The same as the row above. For a while they had 30 s more, which [proved needless](checks/tests-that-were-changed.md#three-allowances-taken-back). |
| `three_liars_…` (machine), `four_liars_…` (disk), `the_old_disks_of_all_its_signers_…`, `four_old_disks_…`, `nor_if_every_device_that_has_seen_…` (both) | Expected to fail | They pass. A seal at the told height counts as undone only if it is on another branch. |
| `the_empty_disks_of_all_its_signers_…` | Device 14 named the new disks. | Machine, and device 0 does, since 14 is warm. |
| `four_empty_disks_rejoin_…` | Four rejoined beside four dead. | Eleven disks do, or three machines. |
| `five_empty_disks_wait_for_one_operator_…` | Five waited. | Four machines wait. |
| `devices_that_are_all_wiped_before_the_first_seal_…` | Two operators vouched. | Machine, and three do. |
| `a_wiped_device_is_not_ready_before_…` | Two more of four could then be wiped. | Two more machines of five can be replaced. |
| `after_a_power_cut_eleven_devices_…` | Kills, and five operators | Reboots. Seven confirmations give no answer, and an eighth word does. |
| `after_a_power_cut_three_of_four_…` | Expected to fail | It passes, and its name says that they were killed. |
| `they_do_so_although_that_one_is_hostile_…` | Expected to fail, as they waited | Reversed: they must wait, until their records are discarded. It and its honest twin now lose the seals' blocks too. |
| The three `…make_no_second_seal`, `…no_second_polka_…` | Two of four devices forgot. | Three machines of seven, since two of four never become warm. |
| `nor_do_they_while_the_first_seal_…` | Expected to fail, with restored marks | It passes on seven, and no disk restores a mark. |
| `that_one_answers_but_says_…` | It was ready, with a new disk. | Machine. It is cold until the payout is buried. |
| `the_old_disks_of_both_layers_…` | The reason named the payout. | Both. A cold device asks for its operator. |
| The two on a seal that the emergency leaf has paid | No answer after restarts | Both. No answer without the seal, which the record may bring back. |
| The two on taking on others' pledges | They were inherited. | Renamed. The anchor keeps them. |
| `…a_pledge_that_has_outlasted_the_emergency` | It was inherited. | A disk keeps it, and a machine stays cold. |
| `survivors_go_on_after_a_power_cut_…`, `devices_go_on_after_a_power_cut_has_taken_…` | Kills | Reboots, and confirmations |
| The two recoveries with a needed device | It restarted and doubted. | It reboots. The second has five devices. |
| `a_device_doubts_its_pledges_again_…`, `the_founders_of_a_network_…` | It doubted, and they did not. | It is cold, and they are not. |
| `restored_founders_…`, `founders_seal_no_rival_…` | Their marks came back. | Machine, without marks. The first starts the fourth device before its last seal. |
| The two of `split_at_a_change_of_device` | The old side settled six blocks. | It settles the withdrawal that only it has. |
| `…stops_suspecting_a_seal`, `a_false_pledge_…`, `a_device_that_takes_its_start_for_the_first_…`, `nor_one_that_they_have_helped_…` | | Deleted with suspicions, inherited pledges, doubts and restorable marks |

| Test elsewhere | Before | Now |
|---|---|---|
| `nor_when_seven_return_…` | | Both |
| `nor_when_that_one_has_an_old_disk`, `nor_do_seven_lagging_devices_and_one_…` | Expected to fail | Both pass. |
| The three of `rejoin_under_the_deadline` | It rejoined first. | Machine, and it only tries to. |
| `nor_do_seven_that_return_…`, `nodes_answer_again_after_…`, `so_they_do_if_it_is_wiped_…`, `a_wipe_that_a_seal_has_followed_…`, the users of `with_a_settlement_undone_that_rivals_a_polka` | | Machine |
| `nor_when_the_wiped_one_is_shown_only_…` | Expected to fail at its first answer | With a disk, no wrong answer in 90 tries. With a machine it still fails. |
| The three in `locks.rs` on a liar's lock | The device restarted. | It reboots, and its operator stands in for the liar as a witness. |
| The three in `recovery.rs` on a needed device that loses its disk | Its operator vouched at once. | Machine, and the first both. The operator waits until the others have been down a minute. |
| `devices_that_restart_during_the_alarm_…` | Four waited for a round. | Three of five are cold. |
| The power cut at a seating in `stranded.rs` | Old disks | Reboots, and confirmations |
| `a_device_that_is_wiped_just_before_its_successor_…` | It waited for a round. | It is cold. |
| `devices_that_claim_a_late_round_…` | In `replica` | In `signer`, with the same numbers. The replica's harness vouches for its device. |
| `an_inherited_pledge_outlasts_…` | An heir's pledge | The signer's own |
| `devices_found_a_network_only_once_…` | Wipes, and two operators | Memory is cleared too, and three. |
| `in_an_emergency_a_wiped_device_answers_but_…` | It answered, and failed `/readyz`. | A replaced machine fails `/readyz`. |
| The suite `upgrade` | | Three operators confirm their disks. |
| The simulation's last check | No disk counted as lost. | No device is cold. |

## Later: the founding mark lasts 30 days

The mark had the anchor's lifetime of an hour. In a trial of founding across organisations, all 15 marks had expired by the start, and eight operators had to post an override. Nobody can make keys, agree on a genesis file and start within an hour.

The hour guards against a key that has run elsewhere meanwhile. For an anchor that would be a forgotten vote at any time. A false mark makes a device warm only while ten others and Basalt show no seal and no payout, and otherwise spares it only the wait of 8 s for its old words. So it now lasts 30 days, and the threat model counts a false one as a liar.

We did not put the mark on the disk, where a backup brings it back, nor found without one once all 15 have met, which is the same as a restore of all of them. A machine that reboots before its first start, or a service that runs as another user, still needs `larkspur device override --new-network`. That order waits for the other devices, so it too can be given days apart.
