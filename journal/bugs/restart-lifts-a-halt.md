# A restart onto a stalled Basalt server lifted a true halt

## How it showed

An independent tester found it on real processes. A reorg undid a sealed credit, and all nodes halted. They were restarted onto a standby server that had stalled on the losing branch.
All became ready with no alarm, and signed a withdrawal of 12 BTC out of a vault that was short. The true chain mined it.

## Cause

The alarm is not stored. A node works it out again from its books, and those were stored only at every eighth height. A node that restarted from books below the old server's tip took the losing branch for a reorg, and followed it.

## The fix

While a recovery is under way, a node stores its books and syncs: when the alarm is raised, and after each block. It restarts where it was, and a server with a shorter branch then counts as behind.

A node still followed the losing branch if it changed servers in the middle of a deep reorg, before it had read as far as the old tip. [That is fixed too.](old-server-in-the-middle-of-a-reorg.md)

## Cost

One write of the books and one sync for each Basalt block of a recovery. No format has changed. A restart no longer ends a [false halt](false-halt-outlasts-the-repair.md) by luck.

## Tests

`nor_does_a_restart_onto_a_server_from_before_the_reorg_lift_a_halt`, in `crates/cosign/tests/custody/recovery.rs`, failed before the fix. It cuts the power of every halted node, with the reorg at each of eight heights.
The tester's script now passes on real processes: all nodes stay halted, and refuse the withdrawal.

## Checked independently

The first case was run again on real processes. The nodes stayed halted on the stalled server and back on the true one, and signed nothing.
In another run, all nodes were killed and restarted five times in the course of a recovery. They stayed halted until the operators had accepted the loss. A withdrawal was then paid, and the audit passed.
