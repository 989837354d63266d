# `wallet deposits --wait` succeeded with an old deposit when the list changed

## How it showed

An independent tester found two cases on real processes. In each, a saved deposit lay under 20 buried outputs of dust, and the command succeeded with it although nobody paid.

1. The node came back with an empty disk. It had seen only the deposit's forward, and listed it at that height, above the dust.
2. A reorg six deep undid the dust.

## Cause

The wallet called a deposit new if it was listed above those that had been buried at its first look. [Two earlier repairs](wait-misses-a-payment-under-dust.md) had kept that rule, but places in the list are not stable.

## Fix

The wallet notes Basalt's height at its first look, and judges each deposit by its own height. One that was buried then is never new, and ends the search. If the node does not know the payment's height, the forward's counts.

## Cost

The command makes one more call at its start.

## Tests

These tests in `crates/larkspur/tests/product/deposits.rs` fail without the fix, and both of the tester's cases now hold:

- `nor_does_it_take_an_old_one_because_a_reorg_undoes_dust_that_was_buried`
- `nor_because_its_node_comes_back_with_another_list`

## Checked independently

Another tester broke the first version. It took the height from the node's status, which a node gives while it catches up too. Started at such a node, the command succeeded with the oldest of 25 saved deposits.
The wallet now takes the height from the `Larkspur-Seen` of answers that only a ready node gives. `nor_because_it_was_started_while_its_node_was_catching_up` fails without that repair, and the tester's cases now hold.

That tester also read the older tests whose helpers were shared with the new ones, and found them as strict.

A third tester ran the earlier cases again on real processes, with the repair: an empty disk and a reorg six deep during the wait, and a start at a node that had an empty disk or a Basalt server that lagged. The command went on waiting in all four.
That tester also undid the saved deposit itself with a deep reorg, both under dust and without it. The node halted, and the command went on waiting. What it does once such a halt is lifted was not tried.
