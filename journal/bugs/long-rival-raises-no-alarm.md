# A node whose seal an emergency payout contradicted raised no alarm

## How it showed

In [the story of four liars after the deadline](../sorting-the-network-risks.md#what-the-new-tests-showed), the seven devices that kept the first seal gave no answer, and did not halt. Their operators would have seen only a node that was catching up.

By the time that we traced it, other changes had redrawn the story. The payout relied on block 219, and all seven halted. A batch holds 256 blocks, which gave the cause away, and a longer fork brought the silence back. We did not replay the first draw.

## Cause

A node halts once it knows that the baton relies on a rival of its sealed block, and for that it must have seen the rival's blocks. It keeps none of them, so its cursor at that peer was cleared and each download began again. It also named no block between its sealed one and genesis, so the peer began at genesis.

Two conflicting seals did not show this, since the first batch past the fork brings a seal with it.

## Fix

While a node lacks the block that the baton relies on, it asks each peer to go on from the end of that peer's last rival batch. It also names its final blocks in growing steps.

## Cost

Such a request is about 1 kB longer, and takes about 20 reads of the store. The messages are the same, so peers of release 0.4.0 serve it.

## Tests

`a_node_whose_seal_an_emergency_payout_contradicts_halts_however_long_the_fork_is` fails without the fix. Both stories of four liars now demand that every node halts.
