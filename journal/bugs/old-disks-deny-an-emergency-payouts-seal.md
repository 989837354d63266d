# Old disks denied a seal although its payout was on Basalt

## How it showed

An independent tester suspected it from reading, and we showed it in the simulation. After a deadline, two of four devices went on sealing but signed no payouts, so a saved withdrawal was paid by the emergency leaf.
All four then came back with old disks, out of the other nodes' reach. They answered that the withdrawal was not saved, both while its payout was in the mempool and while it waited to be buried.

## Cause

A device that rejoins [waits for the seal that the newest payout relies on](03-old-disks.md#the-mempool-as-a-witness). That rule left out every payout by the emergency leaf, since such a payout need not rely on a seal.
But it can, and Basalt does not show which kind it is.

## Fix

Its signers know. A device that signs for an unsealed block stores a pledge first. So a device that rejoins other than by the plain rule now *suspects* a seal of that payout's block, unless it or a device that it has heard has a pledge that leads through that block.
It counts the block as precommitted in roll calls, signs no emergency payout, stays [in doubt of its pledges](old-disk-forgets-a-pledge.md) and vouches for no other device.
That ends when the block is final, a pledge or lock explains it, the payout has left the mempool, or its operator vouches. A device's memory now lists only its pledges, without the mined baton's block, which every device reads from Basalt anyway.

## Cost

None after an ordinary power cut, since any emergency quorum includes a signer that has kept its pledge. If every such signer is gone or has lost its disk, nodes answer nothing until the payout is buried, and nobody can raise its fee.
Each device's log says why it waits.

## What remains

A pledge is only a device's word. One that lies, or that signed before the seal had reached it and kept that disk, ends the wait. That is [bug 3](03-old-disks.md#what-remains) as if there were no payout.

## Tests

In `testing/sim/tests/network/lost_disks.rs`, `nor_do_they_deny_a_seal_whose_pending_payout_is_by_the_emergency_leaf` and `nor_while_that_payout_waits_to_be_buried` failed before.
`survivors_go_on_after_a_power_cut_although_their_emergency_payout_is_stuck` fails if pledges do not end the wait.

## Checked independently

On real processes, a sealed withdrawal was paid by the emergency leaf, and all four devices came back with old disks, cut off from the other nodes. Before the fix they called the withdrawal provisional.
With it they answered `not_ready`, and gave the right answer once the cut had healed.

The check got round the fix as it first stood. If those devices rejoined behind a Basalt server that did not yet show the payout, they suspected nothing, and did not look again when the server caught up.
They called the withdrawal provisional until the cut healed, in both of two runs. With their own disks they answered rightly. [They now look again.](old-disks-miss-a-late-payout.md)
