# A scan took a thief for a signer set

## How it showed

An independent test of the clients suspected it from reading, and we reproduced it on real processes. After a theft, `wallet reclaim --scan --through` at a node that was not ready sent what it found. It then failed, saying that the node lacked some signer sets. If the theft has halted every node, no other node can help.

## Cause

The scan took the first output of every spend from the vault for an address of the vault.

## Fix

Only a transaction with a payout's commitment shows a set that the node lacks.

## Cost

We know of none. A sweep looks like a theft, so the scan still refuses to reclaim to an address that a thief's first outputs lead to.

## Tests

We saw `a_scan_at_a_node_that_is_not_ready_does_not_take_a_thief_for_a_signer_set` fail without the fix.
