# Bug: a sweep that was mined with a handover kept its deposits uncredited

## How it showed

[Seed 1009436](../checks/long-runs.md#the-runs-before-those-at-cc0e35d6) of the simulation left five deposits uncredited in its calm. Twice their sweep was mined together with a handover, and so arrived at an address that had just become old.

## Cause

A handover funded only the UTXOs that were at its address already. If it took all of those along, the sweep's output needed a payout in the next block, and its own sweep came in the block after that. With a handover in every second block, it never caught up.

## Fix

The books show which sweeps are about to arrive, since they hold the fee outputs. A handover now counts one UTXO at its address for each that the last three blocks have funded. The second sweep then comes in the very next block.
Our first version changed nothing, because an address that held only its connector was never planned for.

On paper we rejected holding the handover back for a block, which would let a stranger's late deposits put off every recycle. Nor can a sweep pay the new address at once, since it is signed before any payout names that.

## Tests

`a_deposit_whose_sweep_is_mined_with_a_handover_catches_up_although_every_second_block_has_one` failed without the fix. Its first version passed either way, because other UTXOs at that address got a fee output.
`if_that_sweep_misses_the_block_the_fee_output_for_it_is_not_left_behind` guards the other outcome. The seed itself no longer shows the bug, not even on release 0.2.0.

## Cost

If the sweep misses that block, the new fee output goes home by itself, at the cost of one small sweep. A deposit still needs a block without a handover. Payouts differ from those of 0.2.0 in this case, which peer protocol 6 covers.
