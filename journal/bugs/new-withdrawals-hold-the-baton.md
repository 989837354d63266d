# Bug: after a deadline, new withdrawals held up the handover

## How it showed

An independent tester found it on real processes, in the act `refusing_signers` of [the check with seed 3719](../checks/promise-check.md#what-broke). The deadline was at height 1905, and the queue from before it was paid at 1907.
The handover came only at 1913. A set's term ended meanwhile, so the baton skipped it, which breaks promise 7.

## Cause

[Bug 38's fix](38-handover-restarts-timelock.md) holds the baton for each withdrawal from before the deadline. It compared the deadline with the Basalt height in the header that recorded the withdrawal.
That height is buried, so it is five under Basalt's tip. Withdrawals from the five blocks after the deadline seemed to be from before it.

## Fix

The rule adds those five blocks. The sum is the lowest tip at which an honest node accepts the header, so it reads only the two chains, as before.

Bug 38 stays shut, whatever heights a miner picks.

- **A withdrawal from before the deadline still holds the baton,** even if it is from the last block. To date it later, a header must name a height that is not buried. Nodes hold such a block back until it is.
- **A withdrawal from after the deadline is like any other.** The baton may move to a new timelock, and stays there once that withdrawal is a week old. So the bound of five weeks holds.
- **An old height only makes a withdrawal seem earlier,** as it always did. It then holds the baton until it is paid. Heights never fall, so one honest block ends that for all later withdrawals.

The oracle has the same rule. The Python checker does not judge overdue handovers. The rule for [winners that lapse](53-winners-that-leave.md) is unchanged. It now waits for five blocks' withdrawals more than it must, which only puts the holders' renewal off.

## Cost

If five devices still refuse, a withdrawal from those five blocks may now wait for the next deadline, as later ones always did. No format changed. Signers with and without the fix refuse each other's payouts while such a withdrawal is next.

The queue from before the deadline still goes first, and a set whose term ends before that queue is paid is still skipped. A handover ahead of it would be bug 38.

## Tests

These are in `crates/cosign/tests/custody/overdue.rs`.

- `a_withdrawal_that_is_recorded_just_after_the_deadline_holds_up_no_handover` fails without the fix.
- `one_that_is_recorded_in_the_last_block_before_the_deadline_still_does` fails if the rule adds six blocks.
- `a_miner_cannot_date_a_withdrawal_after_a_deadline_that_has_not_come` pins what the fix relies on.

The oracle's `a_handover_after_the_deadline_is_caught_while_a_withdrawal_from_before_it_waits` plants its withdrawal five blocks lower, and still tries both sides of the boundary.

## Checked independently

On real processes, a withdrawal was recorded one block after the deadline, and a new set then took office. The first payout that was mined was the handover, where the old programs took one block more.
A withdrawal from the last block before the deadline was still paid first, and the handover followed in the next block. No miner that picks false heights was staged, and a reading found no way to date a withdrawal later than it is.

The oracle's rule has the same boundary as the signers'. It no longer objects to a handover ahead of a withdrawal from those five blocks, which is the purpose of the change, and is otherwise as strict. Its planted test still tries both sides.
