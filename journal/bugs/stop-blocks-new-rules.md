# A stop of payouts that outlasted an election blocked all new rules

## How it showed

An independent test of [waiting fee settings](amendment-blocks-another.md) had a control with no fee amendment, and in one run of three the rules did not change there either. The daily limit was used up in all of them.
We made the control wait for an election first. No node then signed its approval in four epochs, while `amendment inspect` showed every set as ready.

## Cause

A node approved new rules only while the voters had the baton, since their approvals were the only sign that the next payout's signers had upgraded. After an election that takes a handover, which is a payout.
So whatever stopped payouts for a day also stopped the amendment. That includes the stops which [version 4](../fourth-rules.md) is meant to end, although we had written that such a network could amend its way out.

## Fix

Signers have [told each other which rules they know](../rolling-upgrades.md) since release 0.4.0. So a node now asks that the set with the baton has a normal quorum that has said so, as the set in office must. `inspect` names the signers that it waits for.

Our first fix asked that of the mined baton's set alone. An independent test on real processes had a signed handover wait in Basalt's mempool while a later set took office. The rules came, the handover was mined, and the vault sat with a pool that had not upgraded.
So every set that has taken office since the baton's needs such a quorum too.

## Cost

Those sets are held to their normal quorums, and no longer to the amendment's 13 devices and 85% of the weight. If one of them has left for good, new rules still wait for a handover.

## Tests

`new_rules_are_approved_although_a_stop_of_payouts_has_outlasted_an_election` in the simulation failed before the fix. `approvals_wait_for_the_absent_majority_of_an_earlier_set_that_still_has_the_baton` and its neighbour guard the new condition.
