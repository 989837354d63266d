# A search by the depositor's txid found nothing

An independent test of deposits searched for a saved deposit. Only its forward's txid found it, which no customer knows.

## Cause

The index had a credit under the output that paid the vault, although credits had come to name their payments.

## Fix

It has it under both. The finder suggested raising the index's layout. That would have added every block to the statements' balances a second time, since nothing clears them. So the payments have a height of their own, and an old index catches up without touching a balance.

## Cost

An old index reads its blocks once more, and searches answer `not_ready` meanwhile.

## Tests

`a_search_finds_a_deposit_by_its_depositors_txid_and_by_its_forward` and `an_index_of_release_0_4_0_learns_its_credits_payments_and_keeps_its_balances`.
