# A stolen payment was shown as lying at its address

## How it showed

We listed it when we [put deposits in the log](../deposits-in-the-log.md), and a review of known limits counted it as a bug. It was not shown on real processes.

## Cause

Only a node that knows a payment notices its theft. One that learnt of the payment later relied on a sighting of the theft. There is none if nobody knew the payment in time, or if those who did have lost their disks.

## Fix

A node asks Basalt about each unspent payment that it learns of after its block. If the output is gone, it reads the blocks since the payment until one spends it, and answers `not_ready` for that deposit meanwhile. It then offers the theft's sighting.
The questions are stored, and a failed lookup is made again. The upgrade asks about every payment that release 0.2.0 took for unspent.

Reading the blocks without asking first would need no lookup, but each node would then read weeks of blocks for every payment of dust. The books' filters of blocks reach back only to the last election.

## Cost

Each such payment takes a write and one `gettxout`, unless the node has just looked it up for a forward. Until that lookup succeeds, the entry is as it was before. We do not withhold it, since in a burst an account would always have one that is unchecked.

## Tests

`a_node_that_learns_of_a_payment_after_its_theft_finds_that_theft_by_itself` and `the_upgrade_finds_a_theft_that_release_0_2_0_had_missed` both failed without the fix.
