# A final deposit with a memo changed its height after a deep reorg

## How it showed

An independent test of clients' records found it in two runs on real processes. A deposit with a memo had been swept, and was final. After a deep reorg its `basalt_height` was one or two blocks higher.

## Cause

An entry shows the height of its payment. Once a reorg has undone its credit, it shows the height in that credit, because a new node may never see the stale blocks. A deposit to an old address is credited by its sweep, so that is the sweep's height.

## Fix

Under [version 2 of the rules](../second-rules.md), a claim notes the height at which the books took it in, and its credit repeats that as `arrived_at`. It is the height that the entry showed before the reorg, and every node checks it with the rest of the credit.
The four bytes lie inside a field that already had a length, so sealed credits and stored books of the releases keep their bytes, and nothing is migrated.

We weighed these, and did not build them.

| Option | Why not |
|---|---|
| Show the sweep's height from the credit on. | The entry would never change, but it would be wrong without any reorg. |
| Have peers prove the height, by a Merkle branch and the headers up to the credit's block. | It would serve under version 1 too, but only where a server has kept the stale blocks. A deposit that was mined ahead of its handover shows the handover's height, which needs a second proof. |
| Sight deposits with memos. | Nothing can check a sighting's height after the reorg, so any miner could change the entry. |
| Mark only the credits that followed a sweep. | The mark also says [which rules read the deposit](paid-falls-with-the-rules.md). |

## Cost

A credit and a stored claim take four bytes more under version 2. A reader of raw blocks that ignores the length before the hash must change. The project's own reader in Python did not.

## What is left

Version 1 cannot change, so a deposit that it has read keeps the bug. `a_swept_deposit_with_a_memo_keeps_its_height_after_a_deep_reorg` runs under version 1, and is still expected to fail.
We tried showing the height in the node's own row. Both tests then failed. By reading, mining the deposit again overwrites that row, and a new node never had it.

## Test

`under_the_second_rules_a_swept_deposit_keeps_its_height_after_a_deep_reorg` showed height 7 for 5 without the fix. It restarts every node while the deposit waits, and asks a wiped node whose server lacks the stale blocks.
