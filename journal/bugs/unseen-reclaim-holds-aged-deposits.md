# A reclaim that only miners saw held up the other aged deposits

## How it showed

We noted it with [the rules for aged deposits](../aged-deposits.md), and it had a test that was expected to fail.

## Cause

A forward that conflicts with such a reclaim looks sound to the devices, and is never mined. Every forward of aged deposits held all of them, or only the largest.

## Fix

At every eighth height, some of the aged deposits other than the largest are drawn by a hash of that height, and go by themselves. If the connector is free, the share cycles from all of them down to an eighth.
A forward that a block has left out, although it pays the market and holds a reclaimable deposit, may be void. The lot replaces it with half as many, and it never grows again.

These other ways failed on paper.

| Option | Why not |
|---|---|
| Halve a forward once three blocks have left it out. | Young payments evict it after one block, so it never gets that old. |
| Let the whole crowd replace a void half, as it may any small forward. | A replacement must beat the last one's rate and its fee, so each round would double the fee. |
| Remember which halves failed. | Coordinators take turns, and restart. |

## Cost

One unlucky block can make reclaimable deposits pay twice their share. The search is slow, at one lot in eight blocks, and slower if there are many such reclaims.

## Tests

`a_reclaim_that_only_miners_see_holds_up_no_other_payment` now passes unchanged. `a_crowd_gets_past_a_reclaim_that_only_miners_see_and_the_fee_does_not_run_away` hides the void payment in a crowd, with and without young payments. With `may_be_void` and the lots turned off, it failed because the crowd had not arrived after 300 blocks. That was its first half, without young payments.
