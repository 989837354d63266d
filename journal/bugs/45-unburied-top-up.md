# Bug 45: one confirmation of a top-up ended a shortfall

## How it showed

A theft left the vault short, and payments stopped. A top-up was mined, the signers signed a payout at once, and a reorg of one block replaced the top-up with a double spend. The payout was
mined all the same, from a vault that was short again.

## Cause

The fee budget left out income that was not buried, but the test for a shortfall did not. Withdrawals that pay their payout's whole fee need no budget. The books also did not count as income
what merely reduced a deficit, so they could not have told.

## Fix

The books count all that a block adds to the vault's own money as income, below zero as well as above. The vault is short for as long as it would be without the income of the last five blocks.

## Cost

After a top-up that covers a shortfall, payments resume five Basalt blocks later than before. No format changed.

## Tests

`a_top_up_that_a_shallow_reorg_can_undo_does_not_end_a_shortfall`, in `crates/cosign/tests/custody/recovery.rs`, is the case that showed it, and fails without the fix.
`income_that_is_not_buried_never_makes_a_whole_vault_look_short` guards against the opposite mistake, with devices that burn all that they may.

## Checked independently

The fix was read beside those of bugs 43 and 44, and nothing was found. A top-up whose sweep is not buried counts neither as a top-up nor as reserve.
