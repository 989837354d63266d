# Three stories that failed under another draw

[A change of timing](../network-costs.md#what-the-new-timing-did-to-the-simulation) once failed three stories, and we had not found out why. We replayed them with other seeds for the network's random stream, and the same genesis.

## The one that got no seal was no hang

`a_device_whose_clock_stays_behind_seals_no_rival_while_the_producers_pause` missed its last minute in four of 64 draws. In all four the seal came within ten seconds more. A fifth draw failed earlier, in the staging, and we did not trace it.

We printed every node's state each ten seconds. The story ends by putting the restored device's clock right, which is a jump ahead. A running node distrusts that and [catches up at double speed](../../docs/runbook.md#clocks), so the device's tip stood still for over 20 s and then trailed the others'.
Only near the others' tip does it see its stamp 12 deep. It then needs a second payout and its burial, and the seal needs its vote. Those waits add up to about the story's minute. The runbook already says to restart a node after such a correction. We changed neither the node nor the story.

## The block that was not evicted

`nor_does_a_lock_whose_block_a_miner_evicts_once_the_device_has_checked_it` failed in one of 16 draws. A follower had downloaded a child of that block, and a node keeps the branch of each download, as it should. So the staging failed, and the product did not.

## The survivors' payouts

`nodes_answer_after_the_deadline_although_the_survivors_are_locked_and_nobody_withdraws` made no extra payout in 16 draws, so that failure stays unexplained. Three draws failed in its staging, with none or ten survivors locked in place of eight.
It killed whichever devices had yet to precommit, even if those were under seven. It now waits for a seal at which there are seven, and has passed 48 of 48 draws.
