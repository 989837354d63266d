# Bug 31: a thousand later payments hid a deposit

## How it showed

A stranger paid 1,000 outputs of dust to an account's address. The account's stream never reported an earlier deposit as saved, its list no longer held it, and `wallet reclaim` reported success and left it behind.
A stream of an account with 1,000 deposits also failed to report one that a reorg had undone.

## Cause

The list had no paging, and held only the newest 1,000. The stream and the wallet both took that for all.

## Fix

The list has pages like every other. A position in it is made of the Basalt height and the output, so new payments do not shift it.

The stream works in rounds. The first reads the whole account. Each later one reads what the last six Basalt blocks have changed, and then every other deposit that is not final. After a deeper reorg it reads the whole account again.

The wallet reads every page, and fails if a payment is too young or its reclaim is refused. Dust that could not pay for a reclaim at 1 sat/vB is listed but is no failure, or any stranger could make the command fail for ever.

## Cost

The route's answer changed from an array to a page. A new stream sends the account's whole history unless it is given `deposits_since`. Dust still delays a stream, by a second for each 2,000 outputs at the default rate limit,
and each output that is not final counts against the memory that the node's clients share.

## Tests

In `crates/larkspur/tests/product/deposit_answers.rs`, the three tests with `a_thousand` in their names that follow a stream or run the wallet failed before the fix.
`a_list_and_a_new_stream_reach_a_deposit_that_a_thousand_payments_came_after` and `a_reclaim_that_leaves_a_payment_behind_says_so_and_fails` were added with it.

## Checked independently

Reading the paging, the stream's rounds and the wallet found no way to skip or hide an entry, and the tests were run again. The changed answer broke the rule for `/v1`, which the formats page and the changelog now say.

A second check saw the two added tests fail, one with no next page and the other with a wallet that reports success.
