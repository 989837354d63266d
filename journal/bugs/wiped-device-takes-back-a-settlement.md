# A wiped device took back a settlement that a reorg had undone

## How it showed

An independent tester found it on real processes, while attacking [the fix before it](settled-at-one-node-after-a-reorg.md#the-other-direction). Eight devices of 15 settled a block. A deep reorg undid the payout, and left neither stale blocks nor the payout on the Basalt server.
One of the eight was wiped. The other seven devices returned and reached only that one. Their nodes said that a saved withdrawal was not saved, until the cut healed.

The tester got the same answer with thresholds of 3 and 2 of 4 and no lost disk. That case [stays open](#what-stays-open).

## Cause

Two roll calls may share just one device. A new disk gave its word as soon as it had the seals, the locks and Basalt's best chain. An undone settlement is in none of those.

## Fix

A disk that is new after a deadline already makes a [blank pledge](wiped-device-forgets-a-signature.md), which names the height of its tip. Until a higher block is final at that device, its word now states the greatest possible height as final.
No node reaches that, so the word counts for no answer to a client. It still shows who is abreast, so operators get their figures during a recovery.

The device signs payouts meanwhile, and makes one that pays nobody if it must. So the wait ends by itself.

## Cost

A device that is wiped after a deadline does not count among the eight of a roll call for about 70 minutes. If fewer than eight others are in reach, every node says `not_ready` for that long, or for as long as Basalt mines no payout.
Payments go on. No format has changed.

## What stays open

**An old disk.** The shared device can come back with a disk from before the settlement, or lie. It cannot tell an old disk from a restart, so we tried the same rule for every device that starts after a deadline.
That closed the case, but one restart among the last eight then silenced every node until a later payout was buried. With a payout stuck in the mempool that wait has no end, and `survivors_go_on_after_a_power_cut_although_their_emergency_payout_is_stuck` failed. We took it out again.

**Thresholds of 3 and 2 of 4**, and any others whose roll calls need no majority. Take two histories. In the first, devices A and B die before the deadline. In the second they are only out of reach, and settle a block on a branch of Basalt
that comes and goes while C and D are paused or down. C and D see the same messages and the same Basalt in both. In the first they must answer, since that is the emergency which these thresholds are for. So they answer in the second too.

No wait helps, since the branch can come and go after any wait. Only a payout that is signed after the question and then buried would, at 70 minutes for each answer. A third device in each roll call would silence every node in that emergency,
and A and B cannot hold back `saved` for the same reason. An operator who needs the guarantee must choose an emergency threshold that is a majority, such as 8 of 15.

A new disk is also misled if nobody in its reach has the settled block. One that rejoined behind Basalt servers that had stalled under the deadline was misled too, and that is fixed. [A later page](new-disk-sees-the-deadline-late.md) has both cases.

A client that sends `Larkspur-Seen` is safe in all of these.

## Tests

All are in `testing/sim/tests/network/emergency_answers.rs`.

- `nor_when_seven_return_and_reach_one_of_the_eight_that_has_been_wiped` failed before the fix. It goes on until those eight answer again by themselves.
- `nodes_answer_again_after_one_of_the_last_eight_devices_is_wiped_although_nobody_withdraws` shows that the silence ends with an empty queue too.
- `nor_when_that_one_has_an_old_disk` and `nor_when_two_devices_of_four_return_without_it` are expected to fail.

## Checked independently

On real processes, only as many devices were left as an emergency needs, and one of them was wiped. That was done with 15 devices and an empty queue. With seven it was done with a restart and a reorg during the wait, with a fee rate of 300, and after a power cut of every node.
Nodes answered again by themselves after 8 to 12 Basalt blocks. The next withdrawal was paid, and seals resumed when enough devices returned. The first case, with its deep reorg, was not run again, and an empty reserve was not tried.

**The wait is longer while the chain's time lags.** Only a block whose slot is [later than the device's start](old-disk-forgets-a-pledge.md#two-more-roads-and-their-repairs) ends it. After a power cut of 150 s, in which Basalt stood still too, it took 53 s and 38 blocks.
The devices made several payouts that paid nobody in that time.
