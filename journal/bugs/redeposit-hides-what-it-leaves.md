# `redeposit` succeeded although it had left payments behind

An independent reading suspected it, and a test then showed it.

## Cause

A payment that its new forward's fee would use up was treated like dust, so that a stranger's small payment could not fail the command. But that fee follows the market. In a spike, a customer's 20,000 sat were left with exit code 0, a week before their address's keys could be sold.

## Fix

Only dust is left in silence, as the guide says. Any other payment counts as left behind, and the command fails and names it. The result `too_small` is gone from the JSON.

## Cost

A stranger's payment of a few hundred satoshis above dust fails the command until `reclaim` has taken it. The other payments are still moved.

## Test

`a_redeposit_fails_if_it_moves_one_payment_and_leaves_another_that_a_dear_forward_would_use_up`.

## Two leads beside it

`wallet addresses --epoch` rightly refuses a set that the baton has not reached, but it said not to use the node. Its advice now names that cause first. No test stages it.

At a node that has pruned the last like payment, `--new` refuses for as long as that is the last. The node cannot tell its age, so this stays. The error names `--reference`, which works.
