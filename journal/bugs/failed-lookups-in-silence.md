# Bug: failed lookups stopped all forwards in silence

## How it showed

An independent test of the Basalt client had every server refuse `gettxout`. After twelve blocks a deposit had no forward, and no device showed a problem or logged a warning. A review of the code had suspected it.

## Cause

The client turned the error into an empty list, which means that nothing is unspent.

## Fix

The call is [noted like any other](../failed-calls.md). Its reply lists the outputs that got no answer, and the pool asks for those again after a second. One that fails does not fail the others of its batch.

## Cost

A node whose servers all fail its lookups fails `/readyz`.

## Tests

We saw `a_need_that_keeps_failing_is_named_until_it_is_met_and_a_rejection_or_an_unknown_block_is_not` and `a_lookup_that_fails_holds_up_no_other_deposit_and_is_made_again_within_the_block` fail without their fixes.
The tester's case now passes on real processes, as does its control.
