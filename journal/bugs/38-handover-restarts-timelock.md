# Bug 38: each handover started a new timelock

## How it showed

Five devices went on sealing, so that new sets took office, and signed nothing. At the deadline the first payout by the emergency leaf was also a handover, and the rest of the queue waited four more weeks: after
two deadlines, 4,597 of 7,500 withdrawals were paid. If the five signed just two handovers before each deadline, the emergency leaf never opened, and a withdrawal that needed swept UTXOs was never paid.

## Cause

Every payout had to send the baton to the set in office, whose deadline is always four weeks away while seals go on.

## Fix

The baton stays at its address while the next saved withdrawal is *overdue*: it is a week old in a queue that is not moving at full speed, or it was recorded before that address's deadline and the deadline has come. Signers refuse a handover then, and read
only the two chains to know it. A handover that was signed earlier, and kept back, goes to a set that was elected before the withdrawal was a week old. So the emergency leaf opens within five weeks, and stays open until the
queue from before the deadline is paid. [Renewals](52-void-election-no-recycle.md) stop after the same week.

The baton cannot stay without limit. If a withdrawal's UTXOs are lost, the whole vault would remain at the reduced thresholds, with members who leave one by one. A first version let the baton go a week after the
deadline in any case, but a reduced quorum that came later than that paid one payout and started a new timelock. It now goes only if it also lacks the funds for the next withdrawal.

## Cost

A queue that has been stuck for a week, whoever is at fault, now also stops the recycle, and the members that hold the baton must stay online although they are out of office. If the withdrawal can never be paid, the vault spends one week in
five at the reduced thresholds. After a deadline the handover waits until the queue from before it is paid, so a set whose term ends first is skipped. The peer protocol has a new refusal, `Overdue`.

At first, withdrawals from the five blocks after the deadline held the baton too. That was [a bug of its own](new-withdrawals-hold-the-baton.md).

## Tests

`the_deadline_frees_more_than_one_payout_although_five_devices_go_on_sealing` and `five_devices_that_sign_only_handovers_cannot_put_off_the_deadline_for_ever`, in `crates/cosign/tests/custody/overdue.rs`, are the cases
that showed it. Four more tests there pin each part of the rule. All six fail without the fix.

## Checked independently

The first version counted age alone, and so let anyone [bring on the deadline with a long queue](long-queue-brings-deadline.md). It also let the holders [keep winners out until they lapsed](53-winners-that-leave.md#checked-independently).
Both were reproduced and fixed.

These were only reasoned through, and held. A seal that is kept back makes the withdrawal no younger. A handover that is kept back can be used once, since each payout spends the mined baton. To make fresh withdrawals look old, a miner must keep every
header at an old Basalt height for a week, and one that can do so could already bring the deadline forward. Sweeps go on to the address at which the baton is held, so holding it strands nothing.

The oracle now fails a run in which a handover is mined before the old address's deadline although a withdrawal was overdue at the block that it relies on. It cannot judge more, because the chains do not show when a payout was signed.

The later change for the five blocks after a deadline was [checked on real processes](new-withdrawals-hold-the-baton.md#checked-independently), and did not bring this bug back.

## The two later cases

Two cases were added to the rule afterwards: a queue that has [not averaged full speed](long-queue-brings-deadline.md#checked-independently), and a withdrawal that is [deep but unsealed in an emergency](40-deep-reorg-in-an-emergency.md#checked-independently).
Both were checked independently with these tests in `overdue.rs`, and held.

- `no_rhythm_of_paying_and_refusing_holds_a_long_queue_under_full_speed_with_the_emergency_leaf_shut` lets five devices pay in four rhythms and take every handover that signers allow. It fails without the first case.
- `an_unsealed_withdrawal_holds_the_baton_only_in_an_emergency_and_only_once_it_can_be_paid` tries the block before the deadline, and depth 11. It fails without the second case.
- `a_stream_of_unsealed_withdrawals_does_not_keep_the_baton_from_the_set_in_office` tries to turn the second case against the new set.

The oracle now judges the average speed too, and handovers that are mined up to a week after the deadline, whether or not the block that they rely on was sealed. Each has a planted test.
It does not judge later handovers, since it cannot tell what reserve the signers saw.

A node raises the alarm `withdrawal_overdue` while the baton is held. It names the set whose signers must keep running, and their deadline. A test checks the query behind the alarm, and none reads it through the API.
