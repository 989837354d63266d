# A final deposit with a memo changed its height after a deep reorg

## How it showed

An independent test of clients' records found it in two runs on real processes. A deposit with a memo had been swept, and was final. After a deep reorg its `basalt_height` was one or two blocks higher.

## Cause

An entry shows the height of its payment. Once a reorg has undone its credit, it shows the height in that credit, because a new node may never see the stale blocks. A deposit to an old address is credited by its sweep, so that is the sweep's height.

## Why it stays open

We have tried no fix. The sealed credit does not state the payment's height, so a node that kept it could disagree with a new one.

## Test

`a_swept_deposit_with_a_memo_keeps_its_height_after_a_deep_reorg` is expected to fail. Its deposit moves from height 4 to height 6.
