# One baton, although it orders only 2,940 payments in a block

## The problem

A payout holds at most 100,000 vB, and the next cannot enter the mempool behind it, because a cluster holds 101,000. So one block pays about 2,940 withdrawals, or 17,600 an hour on average.
From 10,000 an hour on, that ceiling and not the signers sets the p99 wait.

## Several batons

Each baton would pay its own stripe of the queue. [`parallel_batons.py`](prototypes/parallel_batons.py) plays 400 draws of Poisson blocks with payers that are otherwise ideal. A cell has the mean wait in blocks and the median run's p99.

| Load | One baton | Two | Four | Ten |
|---|---|---|---|---|
| 2,500 an hour for four hours | 1.00, 1 | 1.00, 1 | 1.00, 1 | 1.00, 1 |
| 10,000 an hour for four hours | 1.32, 2 | 1.03, 1 | 1.00, 1 | 1.00, 1 |
| 25,000 in one hour | 2.49, 4 | 1.28, 2 | 1.03, 1 | 1.00, 1 |

Real payouts miss a block now and then, and any recipient can make one miss it with a pin and a rising market. Here each baton's payout misses 3% of the blocks by itself. The third figure is the share of payments that are mined in an earlier block than one which was recorded before them.

| Load | One baton | Two | Four | Ten |
|---|---|---|---|---|
| 2,500 an hour | 1.03, 1, 0% | 1.03, 2, 2.9% | 1.04, 2, 8.6% | 1.03, 2, 18.9% |
| 10,000 an hour | 1.39, 3, 0% | 1.07, 2, 3.4% | 1.04, 2, 9.3% | 1.03, 2, 22.5% |
| 25,000 in one hour | 2.63, 5, 0% | 1.35, 2, 5.7% | 1.06, 2, 10.2% | 1.03, 2, 24.3% |

Our first version of the script drew the misses and the blocks from generators with the seeds n and -n, which Python makes the same. It showed a baton that missed 3% of the blocks at no cost.

## The decision

One baton stays. At the design's burst of 2,500 an hour more batons gain nothing. They gain 1.5 blocks at ten times that load, and pay for it with the promise of order: with four, one payment in ten overtakes another, and a recipient chooses whose.
Each baton would also need its own funds, fee budget, handover and receipts, and a count of paid withdrawals would no longer say which are paid.

## No way past the ceiling keeps the order

Whether Basalt accepts a transaction depends only on the outputs that it spends and on its lock times. Lock times say only "not before". So a miner can be kept from taking payout B without payout A only if B descends from A.
Either A is mined already, and B comes a block later, or both are in the mempool and so in one cluster. That leaves these ideas, and none holds.

| Idea | Why not |
|---|---|
| A payout funds several tranches, which are spent as separate clusters in the next block | Basalt orders their funding, and not their payments. |
| Later payouts bid a lower rate, so that miners take them in order | A recipient's child changes the order, and so can any miner. |
| Signers release B only once A is in the mempool | A can be pinned and outbid afterwards, and B is then mined alone. |
| A chain of payouts goes straight to miners | It keeps the order, up to about 29,000 a block, but only in those miners' blocks. Basalt has no such route, and the vault would depend on them. |
| Payments to one script share an output | It helps only where recipients repeat, and an output would no longer be one withdrawal's receipt. |
