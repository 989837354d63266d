# Bug 40: a deep reorg closed the emergency path

## How it showed

Two simulations stopped paying for good after the deadline, although an emergency quorum was honest and connected.

1. A device was locked on a block, the device that the seal needed died, and a deep reorg undid a credit in that block. The locked device said that it was ready, and refused every payout.
2. Emergency payouts had settled some blocks. A deep reorg undid those payouts, and a device that was needed lost its disk. It never caught up.

## Cause

A node parks a block whose prices or credits its own Basalt does not show. Only a seal, or a buried payout, could overrule that. In both cases the block had to win, because it may have been sealed or had been
settled. But no seal could come, and no payout could be signed until the block had won.

## Fix

Two other statements of both layers now [endorse](../../docs/formats.md#endorsed-blocks) a block: a polka with its attestations after the deadline, and a signed emergency payout. A node accepts an endorsed block and its
ancestors. If Basalt has undone a credit in them, the node raises the usual alarm, producers rewind the credit, and operators accept the loss, just as for a sealed credit. Nothing is paid while the vault is short.

A node stores each emergency payout with the witness of its first input. If Basalt no longer shows the one that settled its newest final block, it sends that payout to every peer that is on another branch.

Endorsing makes nothing final, since a polka may never be committed and a signed payout may never be mined. It takes both layers. Those who can make a polka could make a seal, and those who can sign the payout could spend
the vault at that address.

We rejected a cheaper rule, by which a wiped device would follow seven other devices. Seven hostile ones could then have had it accept invented credits.

## Cost

A credit that was never sealed can now become an advance, and need the operators, if a device was locked on its block at the deadline, or if an emergency payout was signed for that block and someone shows it. Peers have one more message and the store one more table. While a settlement is undone, a node sends
up to 100 kB every three seconds to each peer that does not build on it.

## Tests

These are in `testing/sim/tests/network/recovery.rs`, and each fails if nothing is endorsed. The first two are the cases above, and now demand that the whole queue is paid.

- `nor_does_it_close_the_emergency_path_if_the_third_device_never_returns`
- `a_needed_device_that_loses_its_disk_after_a_deep_reorg_in_an_emergency_catches_up`
- `so_does_one_whose_settled_blocks_hold_credits_that_were_undone`

`an_undone_payout_proves_its_block_to_others_only_as_it_was_signed_and_only_after_the_deadline`, in `crates/cosign/tests/custody/emergency.rs`, checks the proof.
`the_emergency_path_outlasts_deep_reorgs_and_a_lost_disk` draws the dead devices, the reorgs and the lost disk from a seed.

## Checked independently

Reading found no way for the devices alone, or for one coordinator, to have a block endorsed that the members had not signed for. A forward's memo cannot be read as a commitment. The three simulations fail when
nothing is endorsed. Two things broke, and both are fixed.

- **A heavier branch held a needed device for good, with every node honest.** A producer that had been down during the settlement came back after the reorg and outran the others. The wiped device followed it,
  because a settlement only unparked its block. Fork choice now follows the highest settlement that a peer has shown, if its block descends from the one that the mined baton or the polka makes the node prefer. The test is
  `so_does_one_that_has_followed_a_heavier_branch_meanwhile`. The cost is that a coordinator can move the producers onto a block by showing a signed payout for it, without broadcasting that payout.
- **Anyone could pad a settlement's witness** with 90,000 empty items. It was still accepted, and a node's peers charge it for each item that it passes on, which is over four times what they allow. The witness must now have the leaf's form.

A second check tried that rule against a polka, with every node honest. Its three tests are at the end of `testing/sim/tests/network/locks.rs`.

- **Fixed: payments stopped if the reorg also undid a handover.** [The baton stays](../../docs/signing-policy.md#an-overdue-withdrawal) while a saved withdrawal is overdue. The device that had settled the withdrawal's block
  wanted it to stay, the wiped one wanted to hand it over, and each refused the other's payouts. In an emergency, a withdrawal that is 12 deep now counts too. That delays only a handover to a set whose own deadline has come.
  The test is `payments_resume_although_the_reorg_also_undid_a_handover`.
- **Fixed later, [see below](#evidence-of-the-burial): a polka for a rival holds the devices that have not settled.** The test is `payments_resume_although_a_device_returns_with_a_polka_that_rivals_an_undone_settlement`, and the same history without that device pays on.
  We did not put the settlement first. A node cannot tell a payout that was buried and undone from one that was never broadcast, so a coordinator could then draw the producers away from locked devices, with no reorg at all.
  A cure needs evidence of the burial, such as Basalt's stale blocks.
- **Fixed with it: two rival settlements.** By reading, nodes that have settled neither agree on the higher one, until Basalt mines a payout. If others have settled the lower one and a deep reorg has undone it, the two groups stay apart.
  That takes a withheld payout for a rival block, which could also be mined to [halt the nodes](../../docs/security.md#halts).

## Evidence of the burial

Both cases had one cause. A node that had not seen the burial could only prefer the block, so a polka or another payout could outrank it, and a device that was locked on the rival stayed locked.
It now makes the block final, as it would have done had it been running, if its own Basalt server's stale blocks bear out the burial.

A settlement names the block that gave it its sixth confirmation. The node walks down from that block and looks for the payout (`crates/cosign/src/books/burials.rs`).
That trusts nobody new, and one honest peer is enough. Each peer has one place in the queue of such walks, so liars only delay an honest claim.

The evidence does not count if the mined baton relies on a rival. Two histories are then final, and the nodes that hold the undone one halt, as before.

We did not let a signed payout alone lift a lock. Its signers' pledges end when Basalt buries another spend of that baton, so an old payout does not show that the rival is unsealed.

**What stays open.** A node's server may lack those blocks. What the node sees is then exactly what it would see if the devices lied about a payout that was never mined, and Basalt's simulated headers carry next to no work
by which a peer could prove the burial. Believing them would let them make a fork final. `payments_resume_although_no_stale_blocks_bear_out_the_settlement` shows it, and is marked as expected to fail.

**Cost.** The peer protocol and the store are at version 3, and a status is 40 bytes longer. The payout is now sent every three seconds to each peer that has not settled its block, and not only to those on another branch.
Liars can make a node read six blocks from its server twice a second, while it has an unsettled block for which a payout was signed.

**Tests.** `payments_resume_although_a_device_returns_with_a_polka_that_rivals_an_undone_settlement` now passes as it stood. These are new in `locks.rs`, and each fails if a peer's settlement is never made final:

- `a_device_that_is_locked_on_the_rival_of_a_settled_block_pays_again`
- `a_device_settles_an_undone_block_only_once_its_server_has_the_stale_blocks`
- `a_settlement_that_was_buried_wins_against_a_higher_one_that_was_only_signed`

`only_six_confirmations_of_the_same_payout_on_a_nodes_own_server_show_its_burial`, in `crates/cosign/tests/custody/emergency.rs`, tries five confirmations, other blocks, a payout that was never mined, and a flood of false claims.

## The evidence, checked independently

Four things broke, and all are fixed.

- **Devices could make a fork final that Basalt never settled.** The first version also took the word of four devices, on the grounds that four liars could already make two histories final. But that takes a seal, and in an emergency there is
  often no quorum for one. With this rule, a payout that was kept back for a fork was enough, with no reorg of Basalt, and with 3 and 2 of 4 one device could do it. The node would report that fork as saved, and halt when Basalt paid the rival.
  We removed the rule. The test is `a_device_cannot_make_a_fork_final_with_a_payout_that_it_kept_back`. The test that expected the devices to be believed now expects the opposite.
- **A node that was still reading a past emergency believed payouts from that address.** Its keys may have been sold since. By reading, their buyer could bury a "payout" of a UTXO of its own on Basalt's best chain, and so make any block final at such a node.
  A node now believes no payout until it has read Basalt to its tip. The test is `a_node_that_is_still_reading_a_past_emergency_believes_no_payout_from_its_address`.
- **Any block that the server had stored counted.** Basalt stores only blocks that were once its best chain, but Bitcoin Core also serves side chains that it never validated. A node now calls `getblockstats` first, which needs the undo data
  that Core writes when it connects a block. We know that from Core's source, and have not run it. `a_stale_block_shows_a_burial_only_if_the_server_once_connected_it` plays Core's refusal.
- **A stranger could choose the block that a node stored with the payout,** once an honest peer's claim had been found true. The node's own peers could then not have checked it. The block is now part of what was found, and
  `only_six_confirmations_of_the_same_payout_on_a_nodes_own_server_show_its_burial` checks that.

**Cost.** The open case is larger. A node whose server lacks the stale blocks no longer settles, however many devices have, and follows a rival if there is one. No format changed.

A second check read these repairs and broke none. In two public copies or forks of Core's `rpc/blockchain.cpp`, `getblockstats` reads the undo data whichever statistics are asked for, and looks a hash up without regard to the best chain. Core was still not run.
`is_signed` is asked again each time that a claim is shown, so a burial that was found earlier does not get round the condition on the tip.

The reversed test was wrong before, since it required the rule that lets liars make a fork final. Its replacement refuses the word of two devices where it refused one, and still requires the settlement in the end.
It had stopped showing that the second device has settled, and now asserts that.

## The stop without stale blocks

The open case raised no alarm, and a device in it said that it was ready. A node now raises `settlement_unconfirmed` while a device claims a signed settlement that its own server has not borne out.
`a_device_whose_server_lacks_the_stale_blocks_raises_an_alarm_until_it_has_one_with_them` shows that on real processes, and failed before. A liar can raise the alarm until a block that high is final.

**The stop has no safe automatic end.** Our guess was that the wiped device only followed the wrong fork, and that the members' word could steer it back. We printed each host's state in the expected failure. The wiped device takes on the returning device's lock,
as it must, since it may have precommitted that block. So two of the three devices are locked on the rival, and no fork choice lets them sign.

To pay they must drop that lock. But they would see the same if the payout had been kept back, its signers' pledges had ended with a burial that the reorg undid, and the locked block had then been sealed at a node that is now away.
Dropping the lock would then pay against a seal. Only the stale blocks, or operators who know what every node holds, separate the two.
`without_stale_blocks_payments_resume_once_the_locked_devices_discard_their_records` plays the operators' way out, which the runbook now gives.

## Two cures for that stop, built

| A signed settlement becomes final | Result |
|---|---|
| If a connected device says that it holds that block as final | The expected failure passed. `a_device_cannot_make_a_fork_final_with_a_payout_that_it_kept_back` failed with "a block that Basalt never settled is final". |
| If any peer shows it | The same. |

The second stands in for peers that send the stale blocks themselves. We did not build that message, since anyone can make six blocks at the simulated Basalt's difficulty. With real work it would be worth building.

A first form of the first rule also asked that the device be the payout's sender. The test of the liar passed that form, although a liar could as well send the payout itself.
`a_device_settles_an_undone_block_only_once_its_server_has_the_stale_blocks` caught it. We dropped all three.
