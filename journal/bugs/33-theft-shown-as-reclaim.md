# Bug 33: a stolen deposit was shown as reclaimed

## How it showed

The keys of an old signer set spent a payment one block after it was mined. The node called it `reclaimed` and `final`, with no problem.

## Cause

Any spend that was not a forward counted as the owner's.

## Fix

A reclaim needs a relative lock time of 1,008 blocks. If a block has such an input, the node fetches that block's witnesses, and looks for the account's own leaf. Anything else is `lost`, with the cause `stolen`. Until it has the
witness, the node goes on saying `not_forwarded`.

## Cost

A node fetches one whole block for each block that has such an input.

## Tests

`a_deposit_that_the_keys_of_its_old_set_have_taken_is_not_said_to_be_reclaimed_by_its_owner` in `crates/larkspur/tests/product/deposit_answers.rs` failed before the fix.
`a_theft_is_not_taken_for_a_reclaim_even_when_a_reclaim_is_possible` in `crates/cosign/tests/custody/deposit_answers.rs` covers the witness.

## Checked independently

Reading the code found no way to have a theft called a reclaim, or the reverse. The rule was then rewritten for bug 29, and the test's thieves now copy a reclaim's lock time, so that only the witness tells them apart.

A second check saw the test of the witness fail when every spend counts as a reclaim.
