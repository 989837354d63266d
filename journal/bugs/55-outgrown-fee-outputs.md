# Bug 55: a fee output that the market had outgrown was never swept

## How it showed

A fee output was made at 2 sat/vB, the market rose to 100, and a larger one moved the coins. Ten handovers later the first still lay at the old address. Neither that set nor the one that
the output was made for could become safe to forget. The simulation excused such outputs as dust.

## Cause

Fee outputs were made only for addresses that held other coins, so an address with nothing but a fee output got no help, even from the dust budget. Help would not have reached it anyway,
because fee outputs that were made for different addresses were never swept together.

## Fix

Fee outputs that are left alone at an address count as dust, and get a new fee output from the dust budget. Spare fee outputs are swept together, to the address that the newest was made for.
That sweep spends the newest one, so its destination stays at risk until the sweep is buried or invalid, and "safe to forget" means what it did.

The simulation now counts every fee output at an old address. It excuses only the connectors of the last eight sets.

## Cost

The dust budget pays for moving an output that is worth less than that costs.

## Tests

`a_fee_output_that_the_market_has_outgrown_is_swept_in_the_end` and `a_fee_output_that_is_too_small_to_go_home_alone_leaves_with_a_later_recycle`, in `cosign/tests/custody/dust.rs`.

## Checked independently

We read the joint sweep of spare fee outputs against the audit's rule for thefts, and found nothing to reproduce. A leftover fee output still waits for a dust budget that finds no other coin at its
address, so it stays for as long as someone goes on paying that address at the right moments.
