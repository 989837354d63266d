# Reading the last changes

The last changes to the nodes were checked independently, by reading, in three passes. The first covered the store, its snapshots, the conversion of released files and the relay, and found no fault. The other two found three, none of which loses money.

| Fault | Fix |
|---|---|
| A halt for an undone credit ended once a seal had rewound the credit that raised it. If over 100 credits took several rewinds, and a second reorg then took the books back, the halt lifted until they had caught up. We reproduced that with a test. | 72c3b402: the recovery remembers the credit that it last saw undone. |
| A stranger could invent compact blocks, draw a question of 3.8 kB for each, and never read them. The peers' budget counted 1 kB of each, so by our arithmetic 55 strangers could hold 440 MiB. | 24b80d7b: the question goes on the stream for bulk data. |
| The transactions of undone credits escaped that budget in the same way. | b540e4f5: any message to a single peer counts in full. |

We first fixed the second fault as a special case, and the third showed that the rule was wrong. The network took every long urgent message for one that several peers share.

## What is left

- If the second reorg takes the books back before the first rewind's seal arrives, the alarm is still missing until they catch up. The node then knows as much as one that is syncing. It signs no payout, because that needs books that hold the newest credit.
- A syncing node keeps the alarm past that seal if one deposit was undone twice, since only the first undoing is stored. That errs on the safe side.
- The wallet's list of payments and its statement follow any cursor, so a faulty node can keep them paging.
