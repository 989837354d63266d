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

After a deadline, a device with a new disk votes only once it has the pledges of eight others, which include a signer of every emergency payout. It may sign payouts before that.

The simulation has a new fault, in which all but one of a seal's signers get empty or old disks at once and start behind a partition.

## Cost

A start takes one more round trip. A device that has yet to rejoin does not sign payouts either. If fewer than seven disks can be reached and some device is dead, new disks wait for their operators.

Two limits remain. Three liars can mislead new disks. And a device
recovers its lock but not its other votes, so it can vote twice in one round. By our reasoning that matters only if seven devices lose their disks within that round; no test shows it.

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

By reading only: a second vote in one round gets no device banned, and an adopted lock needs 11 genuine prevotes. A new disk takes on no pledges once a seal has ended the emergency, although one can outlast that
seal for a few Basalt blocks. We have no test of that.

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
first rejoins, before any vote or answer leaves. The mark is not in the data directory, so neither an empty nor an old one brings it back, and founders have no new step. The other conditions of a first start stay, so a mark that
someone restores by mistake makes matters no worse than they were.

It costs a step where a key is moved without its mark or lies in a read-only directory, as under the service: the operator vouches for seal 0. A power cut before the first seal is now treated like any other.
The status and the log say what to do.

`empty_devices_do_not_take_a_network_that_has_mined_no_payout_for_a_new_one` was expected to fail and now passes. New are `old_disks_from_before_the_first_seal_do_not_found_the_network_again`, the two tests with
`wiped_before_the_first_seal` in their names, and on real processes `devices_found_a_network_only_once_and_after_that_say_what_their_operators_must_do`.
