# The upgrade emptied a final reclaim

## How it showed

An independent test of the upgrade found it on real processes. Release 0.2.0 had filled in a reclaim from a late sighting, and called it final. After the upgrade its customer, amount, height and epoch were null. In a run that upgraded at once, a final entry turned provisional.

Apart from that, a final reclaim without a sighting had no `paid` or `epoch`, which breaks promise 203.

## Cause

[The rule against late sightings](final-reclaim-becomes-provisional.md) was applied to the past too. We had taken that for a cost, but it is the bug that the rule was meant to end.

## Fix

- A sighting in a block of the first rules always counts, as it did in 0.2.0. Under those rules, nodes instead offer none that would come too late.
- A reclaim that an earlier release stored does not wait for a seal.
- A node already fetched the output that a reclaim spends. It now keeps the amount, and the witness names the set. Both are shown for a reclaim that was mined under the second rules.

We weighed two other ways, and ran neither. Each node could note the height of its upgrade, but a wiped node would then show another entry. Every reclaim could show its amount, but that changes entries that 0.2.0 called final.

## Cost

The store has one more table, `deposits/reclaimed-amounts`.

## What is left

Under the first rules, an unsighted reclaim still has no amount, and a miner with altered software can record a late sighting. The chains do not tell those from what 0.2.0 made. Each has a test that is expected to fail.

By reading, an honest sighting can do the same if the upgrade falls between a reclaim's sixth confirmation and the first block that buries it.

## Tests

They are in `final_reclaims.rs`. The three that pass failed with the fix turned off. `a_late_sighting_changes_no_final_reclaim` is unchanged, and now rests on the sighting not being offered.
