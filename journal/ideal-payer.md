# Measuring against the ideal payer

## The problem

Near Basalt's capacity, luck moves a run's p99 by whole blocks, so two runs could not be compared. Nor did a report say why a withdrawal was late. Finding that hostile coordinators sign costly payouts had taken a reading of Basalt's log.

## The ideal

It replays the run's own queue over the run's own blocks, with 100,000 vB of payments in each. A fixed count of 2,940 would have been wrong for any other mix of recipients. Our fullest real payout had 2,918.

We first meant to close the empty blocks of a staged reorg to the ideal payer too, since no payer can use them. But an outsider could then not recompute the figure from `withdrawals.jsonl`, and the choice would flatter us.
Those blocks count, and what they cost shows under a cause of its own. That does not give the p99, so we later added [a second figure](peak-hours.md#the-reorg-which-no-payer-can-make-up-for) without them.

## The causes

| Where does a cause come from? | |
|---|---|
| The `delay` in a node's status | It is the system's word about itself, and is sampled once a second. |
| The block that the withdrawal missed | In a backlog every payout is full, so one lost block would read as thousands of full payouts. |
| **That block, unless the withdrawal had no room only because earlier ones were late** | It then takes their causes. The causes add up to the distance between the two means. |

Only the last was built. Its first run was half an hour of `worst-hour` on too few cores, in three regions. The mean wait was 2.44 blocks and the ideal's 1.20. Pins explained 0.87 of the difference, payouts that stopped short 0.19, and costly payouts 0.08.
`pinned` and `costly_payout` name what stood in the way, and do not prove that the signers would otherwise have been in time.

## Regions and slow disks

A queueing discipline needs privileges, and a proxy cannot tell who dials it, since nodes learn each other's addresses. So each node holds back what it reads from a far peer by half the round trip, with at most 4 MiB on the way. That models neither loss nor slow start.
Every sync of a node goes through one function, and Clippy refuses any other, so a new store cannot escape the setting. The anchor is in memory, and is no longer synced.

Four devices and two producers, at 25× on a busy machine, gave these in one run each:

| | Median time for a block to arrive | Mean signing wait |
|---|---|---|
| As they are | 17 ms | 214 ms |
| Four regions, 300 ms apart | 195 ms | 1,263 ms |
| 100 ms a sync | 26 ms | 1,456 ms |

## Four faults of the lab

- **The faucet ran dry.** One rise of the market could leave a payment waiting on each of its 1,024 coins. Chaining payments on one coin would have held more, but a staged double spend would then take other deposits with it.
  It now splits a spare coin into 1,000, and the lab waits. A payment that is never made leaves the run unfinished.
- **`history measure` waited for connectors,** which stay at their addresses for seven epochs. It now waits only for coins that are worth sweeping. We have seen it end on two epochs of full length, and have not tried 100.
- **`bench failover` timed the first derivation.** The chains now begin after the signers have had time for it, and the first 30 blocks are not measured.
- **With few processes an outage took other pools too.** A scenario fixes which process holds a key, so the generator renumbers the pools to keep those that fail apart. For a file, the lab can only say whom else the faults hit.
