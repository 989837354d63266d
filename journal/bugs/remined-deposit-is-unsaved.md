# A node that prunes showed a saved deposit as unsaved

An independent record of clients' calls under faults found it. A deep reorg undid a saved deposit, and Basalt mined it again after an election. A node that kept only the later blocks showed it as `credited` for good, and listed it as pending.

## Cause

The node assumed that no deleted block credits a payment that was mined above it. That is false for a payment that was mined twice. Its second credit is a repeat, which the index of first credits leaves out.

## Fix

The state keeps each payment's first undone credit, and snapshots carry it. A node that lacks the first credit's block builds the same saved entry from that row. Any credit, first or not, takes its payment off the pending list.

## Cost

A deposit without a credit takes one more read.

## Test

`a_deposit_that_was_mined_again_is_saved_at_a_node_that_keeps_only_its_second_credit`.
