# Bug: stalled deposits raised no alert

## How it showed

An independent test of the operator's tools had every Basalt server reject a forward. After 12 blocks only one node of nine showed a `deposit_delay`, and the alert needed a majority.

## Cause

The status knew only what had happened to the node's own proposals. A deposit's own entry already said that its forward had missed blocks.

## Fix

The status now says what the entry of each set's oldest deposit says, counting only those that can pay for a forward alone. It also shows a missing quorum, seal or block while a credit is unsaved. The alert takes any node's word, except that of a host which hears no quorum.

We considered reading the pool of announcements, but that is emptied at each block, so the delay would have flickered.

## Cost

A node makes one pass over its waiting payments for each block of either chain, if its status is read. A payment that is announced late, or that a falling market makes affordable, counts as late until its forward is mined.

## Tests

`every_node_sees_that_a_forward_is_late_and_none_minds_a_payment_that_is_too_small` shows it on real nodes.
