# An attack on the speed work

An independent test of [consolidation](../consolidation.md), of [large blocks that are read in parts](../burst-of-deposits.md), and of [the payouts' estimates](../stormy-backlog.md).

## What broke

**Four liars could stop payouts until the devices gave way.** Devices refused a payout under their median estimate, and liars can give each device another median.
Say four honest devices estimate a tenth more than the other seven, and the liars agree with whoever they talk to. The seven then take the four for outliers and bid low, which the four refuse.
The four bid high, which the seven refuse, and they are one too few to back each other. The withdrawal missed its block.

A coordinator always bids over the fifth highest estimate that it has heard. So the floor may only be a rate that five honest devices have reached, which is the ninth highest of fifteen. The median is the eighth.
Going back to the lowest estimate would also have worked, but would again let a hostile payout bid under the market.

**No stranded consolidation was ever replaced.** On real processes the market rose from 5 to 7 sat/vB, and 18 of them stayed pending until a large withdrawal and the recycle evicted them. Their fee outputs held enough.
A coordinator leaves out of a sweep the UTXOs that a pending forward spends, and took any spender without one of the recycle's fee outputs for a forward. So it left out the whole batch.
It now leaves out only UTXOs of 330 sat, as the policy does. We expected the same mistake to block a recycle, but there each sweep happened to outbid the one consolidation that it met.

## What held

| Attack | Result |
|---|---|
| A withdrawal of nearly all that is owed, beside 30 consolidations that are stranded, or released one in each block, at up to the most that they may burn | It took three blocks, as it does without them. |
| A stranded payout whose replacement needs a UTXO of a stranded consolidation | It lost one block. |
| Random storms of withheld consolidations, reorgs, elections, crashes, deposits and large withdrawals, on 14 seeds | Each withdrawal was paid once, each deposit was credited once, and no retired address kept anything. |
| Two networks of real processes with 4,200 UTXOs, kills, reorgs, a join and a withdrawal of 78% of the vault, one before the fixes and one after | Every promise held. |
| A reorg or a restart in the middle of a large block, or of a look back at one | All payments were shown, or none if the new branch lacked them. |

We only read the memo of verified signatures and the dropping of recorded requests. The memo compares the whole key, digest and signature, and keeps no failure. A reorg deletes the row by which a request is dropped.

We did not run a leader of 0.3.0, or consolidations across an amendment or in an emergency. The simulation's vaults have at most 40 UTXOs, so it seldom consolidates.
