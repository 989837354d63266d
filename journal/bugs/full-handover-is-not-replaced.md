# Bug: a full payout took the baton to a set that had left office

## How it showed

[The check of the promises](../checks/promise-check.md#seed-9413-at-96155800) paused Basalt for many epochs under a backlog. The next block held a full payout from before, which handed over to epoch 2 while epoch 14 was in office. That broke promise 7.

## Cause

A coordinator replaced a pending payout only with one that paid at least as many. A handover to a later set lists the sets in between, which leaves room for a few payments less.

## Fix

A pending handover to any set but the present destination is always worth replacing.

We considered keeping room for the list in every handover. The longest list takes an eighth of a payout, so each handover in a backlog would have paid that much less, for the sake of an outage of over an epoch.

A full payout that does not hand over is still not replaced by a handover that pays fewer. It sends nothing to signers who have left, the float would displace up to a quarter of its payments, and the next payout hands over.
A set is skipped in that way only if Basalt mines a single block in its whole term.

## Cost

The withdrawals that the list displaces, about one for each skipped set, go from `pending` back to `saved` and wait for the next block.

## Test

`a_full_payout_that_hands_over_is_replaced_once_a_later_set_takes_office` failed without the fix. It also requires that every withdrawal is then paid once, in order.

## Attacked independently

The replacement worked on real processes. But a recipient who spent its payment in 60,000 vB kept it out, since a coordinator paid for a large pin only if Basalt was not going to mine the payout.
It now uses the whole allowance for this too, and `a_recipients_pin_does_not_keep_a_handover_to_a_set_that_has_left_office` failed without that.
The allowance is small right after a mined payout, so a pin can still win then. Raising it would let hostile devices burn more, and the next payout hands over again.
