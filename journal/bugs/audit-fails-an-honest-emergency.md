# The audit never passes an emergency without seals

## How it showed

An independent test of the promises found it on real processes. With two of five devices dead after the deadline, the audit exited with 4, even right after a settlement. Release 0.2.0 passed.

## Cause

[The fix for a short vault](audit-passes-a-short-vault.md) demands a final block that was made once all of Basalt's buried blocks were buried. A payout settles its block only when it is buried itself, so a settled block is always older than that.

## The fix that we built, and took out

If all is in order up to the newest final block, and Basalt has passed the deadline of the set in office, the audit replays the blocks that have no seal too. It passes once they are in order and show the present.
That takes fresh blocks from rigs which made over a third of the last epoch's worth of final blocks. An honest rig never mines on a chain that lacks its node's final block, so those blocks hide no final credit or sighting that such a node has.

Nobody has signed for those blocks, so whatever is wrong in them gives code 4 and never 3. So does a sighting for an elected set whose seating the node does not show, since the audit could not follow that payment.

The rejected options were argued, and not built.

| Option | Why not |
|---|---|
| Pass on the last settlement. | A deep reorg can undo a later settlement together with a deposit that it made final, and Basalt keeps no trace of either. |
| Take any fresh tip, or one that is 12 deep. | One small rig can make that from its old tickets. |
| Count the members that fresh blocks name as their producers. | This was our first plan. But a rig can name any key. |
| Check a roll call. | It would be the best proof, but no route gives a client the devices' words. |

## Why we took it out

That fix passed its test, the case that first showed the bug, and the cases of a short vault and a stolen deposit. But it broke promise 274: a node that withheld its seals and served every block got a pass.
We thought that a lying node would need rigs with over a third of the work to hide the present. An independent attack got a pass for a vault that was 40 BTC short with a sixth, since the liar chooses the last seal, and so the weights.

From genesis, Basalt and one node's blocks, an emergency without seals looks exactly like a node that withholds them. Promise 38 demands a pass for the first, and promise 274 forbids one for the second.
A false pass is worse than "cannot tell", so we kept code 4.

## The cure

A node serves the devices' words from its last roll call. After the deadline, the audit passes if as many devices as a node's own roll call needs have read Basalt as far as the audit, and state nothing that its replay lacks. The verdict says that it rests on them.

We had planned a challenge of the auditor's own. That would have carried a client's call through the roll call's tree and back. It is not needed, since each word signs a Basalt height. What a node could hide matters only after a reorg, and a reorg leaves Basalt longer than any earlier word says.

We also meant to replay as far as the words reach. But one hostile device could then name a block that is not final, with a false rewind, and have the audit accuse honest signers. So the audit replays only what seals and payouts prove. If a deep reorg has undone a settlement, the words reach further than that, and the verdict stays 4 until the next payout.

The price is in promise 274. Eight words include four signers of any seal, so four hostile devices and a lying node can hide final blocks, though only after a deadline.

## Test

`an_audit_passes_an_emergency_without_seals_on_fresh_words_of_enough_devices` runs real processes. It also tries old words, too few, one device's three times, a raised height and another challenge. Its forerunner demanded code 4 from a node that hid blocks which were *not* final. That tested the rejected design, in which such blocks were the evidence.
