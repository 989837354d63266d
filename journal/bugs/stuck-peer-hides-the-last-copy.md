# A halted peer hid the last copy of the old blocks

## How it showed

An independent test of the operator's tools had two nodes that kept all blocks. One ran release 0.4.0, and halted at the amendment. Once the signers had pruned, the other held the only copy of 185 blocks and showed no alarm. It was wiped by the runbook, and those blocks were lost.

## Cause

[The alarm](wipes-in-turn-destroy-the-old-blocks.md) counted any peer that sent block 1 and did not prune. We had reasoned about the low end of a peer's history, and not about the high end.

## Fix

A peer also has to have sealed the block of the newest snapshot. No node deletes a later block, and a wiped one fetches those again.

We considered asking the peer for that block. It would prove more than its status does, but costs a page of 500 kB, and the alarm is no defence against a liar anyway.

## Test

`a_peer_that_is_stuck_below_the_newest_snapshot_is_no_second_copy`.
