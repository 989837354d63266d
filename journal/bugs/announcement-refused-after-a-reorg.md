# An announcement was refused for good while a reorg had undone a handover

## How it showed

Independent tests of deposits and of the whole cluster both found it on real processes. A node gave out an address of the newest set, and a reorg of one block put the handover to that set back into the mempool. The payment's announcement then got `not_found`, "the address is too old", and was not retryable. The handover was mined again in the next block, but nobody knew the payment.

Both routes for addresses denied that `epoch` too. And an announcement with `vout` was answered with 200 if the transaction had any other deposit of the account.

## Cause

The routes tried only the sets that forward at this instant, which are those up to the mined baton. A deposit's own entry already went by another rule, which also counts the sets that the baton has yet to reach.

## Fix

The routes use that rule too. A client that names the epoch of a set in office gets its address even before the handover, because a node cannot tell that time from the time after such a reorg. The payment is forwarded once the baton reaches the set or passes it. The default address is still the baton's.

We did not choose `not_ready`, because the baton can stay away for days, and the payment is safe either way.

An announcement that names an output now fails unless that output is in its answer.

## Cost

None.

## Tests

`a_set_whose_handover_a_reorg_has_undone_still_has_addresses_and_takes_announcements` and `an_announcement_of_an_output_that_is_no_deposit_fails_although_another_output_is_one` are in `crates/larkspur/tests/product/deposit_answers.rs`. Both fail with the programs of 0.2.0. The first case now passes on real processes.
