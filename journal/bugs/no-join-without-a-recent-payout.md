# After five epochs without a payout, nobody could join

## How it showed

An independent test of joining raised fees beyond what the reserve could pay, while seals went on. Seven epochs later a wiped node with a pruned server stayed down, and no node could prove a balance.

## Cause

A node kept its six newest snapshots. A new node can prove only one that a buried payout leads to, and that had become the seventh.

## Fix

The newest snapshot that a node has and that can be proved always stays, and takes one of the six places. It is chosen among those that the node has: a payout that was stuck for long can lead to a snapshot that is already gone, and the older one then still serves.

## Cost

None in disk. Four newer snapshots stay in place of five.

## Test

`a_node_joins_although_no_payout_has_been_mined_for_eight_epochs` in `testing/sim/tests/network/joining.rs`.
