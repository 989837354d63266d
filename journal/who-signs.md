# Showing who signs, and how far a recycle is

## Who signs

The dashboard drew members as unlabelled segments, and the audit named them by their rank, which changes with each election. Signing is unpaid, so being seen is all that holds a member to it.

The two tools now measure different things, because neither can measure the other's. The audit totals mined signatures by key, which anyone can check, but the key path always takes the heaviest members, so a willing light one shows zero.
A device knows whom it asked, so its dashboard shows the share of requests that each member signed. It counts each transaction once, over the last 256. Counting proposals would let one refused payout, which is proposed many times a second, outweigh a day of signing.
A proposal that a Basalt block overtook counts for nobody. The tally is in memory, and a restart clears it.

## A recycle's progress

The page took the largest count of coins in the node's recent samples as the total. That total shrank as the samples aged and vanished in a restart, while a late deposit or a lower price raised what was left.

Counting in the books would give every node the same figure, but would change a stored format that guards money for the sake of a progress bar. Each node keeps one row of its own instead: the count when it first saw the recycle, the furthest point since, and the height at which nothing worth sweeping was left.
A node that was down at the handover therefore shows a smaller total. Coins that arrive after the end are listed apart, and do not open the recycle again.

## A correction

The row was first counted only while the node was at Basalt's tip, so a node that caught up afterwards showed "0 of 0" where the others showed "1 of 1". The cluster test that compares a returning node's first answer
with the others' found that. The row is now counted from the books at every block that they connect. Only a reorg that one node saw and another did not can still make their figures differ.
