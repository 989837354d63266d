# The dashboard misread two states

## How it showed

An independent tester found them by reading. A payment that a reorg could still undo showed as a green "Paid", and a saved deposit that had repaid an advance showed as "Held up".

## Cause

The pages did not read a request's `provisional`, and took every `problem` of a deposit for a delay.

## Fix

A provisional payment is marked as not saved, on its page and in lists. `repays_advance` no longer counts as a delay.

## Cost

None.

## Tests

`a_provisional_payment_is_not_shown_as_done_nor_a_deposit_that_repaid_an_advance_as_held_up`, in `crates/larkspur/tests/product/dashboard.rs`, gives the pages those answers in a browser. It fails without the fix.

## Checked independently

A tester read the fix, and found nothing. No browser was run.
