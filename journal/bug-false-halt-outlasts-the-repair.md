# A false halt outlasted the repair of the Basalt server

## How it showed

An independent tester found it on real processes. A device's server showed a branch that lacked a sealed deposit and was 40 blocks longer, so the device halted. Its operator repaired the server and restarted the node, as the runbook says.
It stayed halted until the true chain had passed the false tip.

## Cause

A server whose tip was below the books was always taken to be catching up. The node never asked whether that tip was on the books' branch.

## Fix

A node that is halted by an undone credit now compares the server's tip with its own block at that height. If they differ, it goes back and reads the server's branch. Three things keep [bug 1](bug-01-stale-basalt-server.md) closed:

- A server that is only behind has the node's own block as its tip, and changes nothing.
- Neither does one that says it is syncing, or that has yet to reach the height that the sealed block names.
- A node that has not halted never follows a shorter branch, since it may have answered from the longer one.

## Cost

After a real reorg, a halted node that is given a server from before that reorg drops its alarm. It is then like any node that has yet to see the reorg, and its roll calls fail because the devices have read further.
A node that a false branch has not halted still says `not_ready` until the true chain has passed that branch.

## Tests

In `crates/cosign/tests/custody/recovery.rs`, `a_false_halt_ends_once_the_server_is_repaired_although_the_false_branch_was_longer` failed before.
`a_halted_node_does_not_go_back_for_a_server_that_is_only_behind` and `a_node_that_has_not_halted_does_not_go_back_for_a_server_on_a_stale_branch` cover the limits.
