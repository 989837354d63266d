# A stranger's dust slowed every Basalt block

[The promise check](../checks/promise-check.md#seed-9413-at-b0c8a940) found this. After two weeks of Basalt's blocks, all 40 nodes said `catching_up` for over two minutes, and an epoch got no set.

## Cause

We first suspected a hang, or the blocks' times. The record showed every node advancing, but by only about 14 empty blocks a second. A clean network of nine nodes read 1,000 in a second or two.

An earlier act had made 20,000 payments of 330 sat to one address. A node keeps 16,384 waiting payments in memory. At every block it read 4,096 more from disk, checked all, sorted them and dropped the surplus.
Release 0.2.0 did the same, but closed a payment after 864 blocks. Since [aged payments](../aged-deposits.md) are now forwarded, they stay for as long as their set can sign, so that fix had made the bug worse.

These are the seconds that nine nodes took for each 500 blocks, in one run each on a busy machine:

| Build | Before the dust | The first 500 after it | The second | The third |
|---|---|---|---|---|
| 0.2.0 | 0.9 | 31.7 | 26.9 | 3.4 |
| b0c8a940 | 1.3 | 33.3 | 34.9 | 42.2 |
| With the fix | 0.6 | 1.2 | 1.4 | 0.9 |

## Fix

Payments take turns in memory only so that each gets announced, and a node announces only at Basalt's tip. So it now reviews them when it reaches the tip, or when twice the usual number are in memory.

We did not drop dust that cannot pay for a forward, since the market decides what can pay. A node at the tip still spends some tens of milliseconds on the dust after each block.

## Test

`a_node_that_catches_up_does_not_go_through_a_strangers_dust_at_every_block` counts the store's lookups. Before the fix it saw 4,103 for one block and 200,352 for fifty.
