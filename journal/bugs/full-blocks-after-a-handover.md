# Full blocks stopped the queue after a handover

## How it showed

An independent test of payouts kept Basalt's blocks full at 20 sat/vB, while the estimate for 25 blocks was 5. A withdrawal larger than the handover's float, and one of 10,000 sat behind it, waited for 28 blocks with every signer up and 10 BTC in reserve.

## Cause

Every sweep bid the estimate for 25 blocks, and blocks that left it out were not counted. [We had foreseen it](../pins.md#what-is-left), and told no user.

## Fix

A sweep that a saved withdrawal, a late deposit or a top-up waits for bids for the next block, and doubles after two blocks have left it out. Any other rises by a quarter after three. [One bidder](../one-bidder.md) has the options.

**Cost.** In that market, 87,000 sat more for each urgent batch by the key path.

## Tests

In `crates/custody/tests/custody/awaited_sweeps.rs`: `in_full_blocks_only_the_sweep_that_a_withdrawal_needs_bids_for_the_next`, `so_does_that_of_a_late_deposit`, and the two on raises. The simulation has `in_blocks_that_stay_full_while_the_estimate_for_later_ones_stays_low`.
