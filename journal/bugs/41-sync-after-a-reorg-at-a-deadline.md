# Bug 41: no new or wiped node could sync after a deep reorg at a deadline

## How it showed

In a simulation, a third of the weight seated the next set at a deadline, and a deep reorg then moved a deposit that had been credited just before. The network recovered. A node that was wiped afterwards
stayed at seal 0 of 454.

## Cause

A seal needs only a third of the weight if its block records a Basalt height past the deadline. A parked block's height is only its producer's claim, so a node believed it only if an ancestor that was not
parked had reached the deadline too. The undone credit parks its block for good at any node that fetches it later, and with it every block that is past the deadline. Only that seal could have freed them.

## Fix

A node also believes the claim once its own Basalt has buried the deadline. The emergency has then really come, so the devices and a third of the weight still cannot declare one early.

## Cost

None. No format changed.

## Tests

`a_wiped_node_follows_an_emergency_change_of_office_after_a_deep_reorg`, in `testing/sim/tests/network/recovery.rs`, is the case that showed it. It fails without the fix.

## Checked independently

The fix was read, and nothing was found. The lower threshold needs this node's own Basalt to have buried the deadline, and by then a block that is not parked could claim it too.
