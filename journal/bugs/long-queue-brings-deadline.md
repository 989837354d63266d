# Bug: anyone could bring on the deadline by paying for a long queue

## How it showed

Every signer was honest and online, and every Basalt block had a full payout. A stranger had queued more withdrawals than five weeks of payouts have room for. The baton stayed where it was, and its emergency leaf opened.
With the default parameters that takes about 12 million withdrawals, whose fees come to about 33 BTC at 5 sat/vB. The same queue stopped renewals.

## Cause

The fixes of [bug 38](38-handover-restarts-timelock.md) and [bug 52](52-void-election-no-recycle.md) took a withdrawal's age as proof that signers refuse to pay it. But Larkspur records withdrawals faster than
Basalt can pay them, so the head of the queue can be weeks old through no fault of theirs.

## Fix

A week-old withdrawal is overdue only if the queue has not moved at *full speed* since the last election that is a week old. Full speed is 1,000 payments for each Basalt block, and a full payout has about twice as many. Signers
therefore earn no credit by paying quickly before they stop. After a deadline the baton still stays for every withdrawal from before it, however fast the queue moves.

## Cost

Five devices can hold a long queue to about half of its best speed without bringing the deadline nearer. That is still 144,000 payments a day. The stored record of each election has one more field, `paid`.

## Tests

`a_long_queue_that_is_paid_at_full_speed_does_not_bring_the_deadline`, in `crates/cosign/tests/custody/overdue.rs`, is the case that showed it, with smaller payouts and a shorter deadline.
`a_long_queue_stops_renewals_only_once_it_is_no_longer_paid_at_full_speed`, in `crates/chain/tests/chain/renewal.rs`, shows it for renewals. Both fail without the fix.
`signers_that_stop_paying_a_long_queue_get_no_credit_for_their_earlier_speed` guards the fix of bug 38 against this one.

## Checked independently

One attack worked. At first only the last week counted, so five devices could refuse for weeks, pay in a burst before the deadline, and have the baton handed to a new timelock. In the test they refused for 25 blocks of a
40-block deadline and paid for 10. By our arithmetic, repeating that holds a long queue to about a ninth of its best speed, where the cost above says half, and the emergency leaf stays shut for as long as the queue lasts.

A week-old withdrawal from before the deadline is now also overdue unless the queue has averaged full speed since it was recorded. The test is
`nor_does_a_burst_of_payments_before_the_deadline_make_up_for_weeks_of_refusing`, which failed before. Only the signers' rule changed, and no format. Withdrawals from after the deadline are left out, so that the
new case cannot keep the baton from [winners who are about to lapse](53-winners-that-leave.md).

The cost is that after an honest outage with a long queue, the baton stays until the queue has caught up, which takes about as long as the outage.

That repair was [checked independently](38-handover-restarts-timelock.md#the-two-later-cases) and held, and the oracle now judges it.
