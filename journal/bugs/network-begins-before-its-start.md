# A new network began before its start

We played nine fault scenarios at d0de7d46 on three cores, and all nine failed. The checker said that the first 30 blocks were paid too soon, some at a negative depth, and that answers were final before their seal.

## Cause

We first took it for a starved lab. But the lab's record had withdrawals saved at height 14 only 75 ms after `start_ms`.

On three cores the lab allows the nodes about 15 s to start. We had taught a node to [go on from a sealed block that is ahead of its clock](47-clocks-jump-ahead.md), and genesis counted as such a block. So nodes that were started over 10 s early began at once, at half speed, with blocks dated in the future.
No payment was made too soon, but every founder who starts a node ahead of time would have met this. No release has it. With more cores the lab allows under 10 s, so neither CI nor the benchmark saw it.

## Fix

Only a block after genesis counts, since no signer's clock has vouched for `start_ms`. Before the start, the alarm `clock_behind` says when the network starts, and no longer blames the signers' clocks. The fix costs nothing.

## Test

`a_new_network_makes_no_block_before_its_start` failed before the fix.
