# A false halt outlasted the repair of the Basalt server

## How it showed

An independent tester found it on real processes. A device's server showed a branch that lacked a sealed deposit and was 40 blocks longer, so the device halted. Its operator repaired the server and restarted the node, as the runbook says.
It stayed halted until the true chain had passed the false tip.

## Cause

A server whose tip was below the books was always taken to be catching up. The node never asked whether that tip was on the books' branch.

## The fix that we took out

We had a halted node follow its server onto a shorter branch. A second independent tester showed on real processes that this also lifts a *true* halt. After a real reorg, the nodes' server came back with a disk from before it.
Every node stepped back and dropped its alarm, and the signers paid 12 BTC out of a vault that was short, with no operator's consent. The old bug costs only time, so we undid the fix.

In both cases a node sees a branch with the credit, then a longer one without it, and then the first again. Nothing on the two chains tells them apart. An operator can, by comparing Basalt's tip with the others,
and then wipes the node. That is still the way out if seals have stopped. Otherwise [a new seal ends the halt](#a-new-seal-as-evidence).

## Tests

In `crates/cosign/tests/custody/recovery.rs`, `a_false_halt_ends_once_the_server_is_repaired_although_the_false_branch_was_longer` is expected to fail. Any rule that made it pass by the chains alone would lift the true halt too.

## Checked independently

On real processes the fix did end a false halt, for branches that were 1, 14 and 40 blocks longer. It lifted a true halt in four runs of four, in which all nodes had the old server. With the fix undone, the nodes stay halted in those cases.

The same check found a narrower road to the same harm, which is older than the fix. The books were stored only at every eighth height. Halted nodes that were restarted onto the old server before the next such height began below its tip,
followed it, and signed a payout, in three runs of three. One Basalt block later they stayed halted. That is [fixed](restart-lifts-a-halt.md).

A second tester ran the two cases with the old server again on real processes, after the fix was undone. All nodes stayed halted, and nothing was signed.

## A new seal as evidence

The argument above overlooked that Larkspur goes on. Halted signers neither attest nor vote, so a seal on a new block shows that both quorums have no alarm. They can pay without this node, whichever branch is true.

A halted node now notes when its server first lacks its branch. Once a block from after that moment is sealed, with no rewind on the best chain, it drops its books and reads the server's chain from the vault's first block.
We did not step back block by block, because the books keep too little for undoing to know the buried baton after that. The moment is the later of the clock and the tip, so that old seals which a node is still fetching do not count.

`a_false_halt_ends_with_the_repair_of_the_server_while_the_others_go_on_sealing` plays a device, a member and a follower in the simulation, and failed before.
`servers_that_go_back_to_the_shorter_branch_lift_no_halt_of_either_layer` plays the case that broke the first fix. The simulation's judge now excuses this alarm at a host that has had a false server.

**Cost.** Reading Basalt again takes as long as after a wipe. A device that has stated the false height in a roll call gives no word below it until its operator discards its record.
The expected failure stays, since all its nodes are halted and no seal comes.

## A false branch that undoes no credit

An independent attack on real processes found another case. A device, a member and a follower were shown a longer false branch that undid no credit. After the repair and a restart they stayed `catching_up` at the false height, with no alarm, while the others sealed.
Only a node that a credit had halted read Basalt again.

With no credit undone, dropping the books is as safe as a wipe. The node only needs to know that it is worth the time, and that its server is not merely behind. It now does so when its server has lacked its branch for 10 s,
and a roll call that began after that finds eight devices below the branch's end. We chose the devices' words over a new seal, because seals stop in an emergency, and when the misled signers are needed for them.

`a_node_leaves_a_longer_false_branch_that_undid_no_credit` was expected to fail, and now plays a device and a follower too. `a_node_keeps_its_books_while_its_server_is_only_behind` guards the other side.

## A device that had stated the false height

We had held that a device can never take back its word. But the mark matters only if a roll call succeeded at that height, and eight witnesses include a member of every such call. A rebooted device with an empty disk relies on just that.

So a warm device that is below its Basalt mark waits 8 s, until its old words have expired, and then asks. If eight warm devices that are at their own marks have read no further than it has, it lowers the mark to its present height.
The first member of a successful roll call to go below that call's height would need a witness from the same call that is already below it, so none does. The same holds for the call that stated a deadline.

`a_device_that_has_stated_the_false_height_rejoins_without_its_operator` was expected to fail, and passes as it stood. In `a_device_does_not_take_back_a_height_that_a_roll_call_has_counted`, three of five devices have stated a height, and one of them reaches only the other two. It keeps its mark.

**Cost.** A device below its mark asks the others ten times a second. With 3 and 2 of 4 it needs all three others. One lying witness can make it lower a true mark, but one liar could already make two roll calls disagree.

**What stays open.** If eight devices have stated the false height, clients may have been told of it, and no quorum is left to contradict it. They are then in the position of the halted signers above.

That proof had [a gap](lowered-mark-takes-back-a-deadline.md), and the lowering breaks promise 240 as it is written.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.

A network with a block key or real work now follows no false branch at all, so the test that was expected to fail became `a_longer_forged_branch_that_lacks_a_sealed_deposit_halts_nobody`. See [checking-headers](../checking-headers.md).
