# A list could not be cancelled with its own money, and signed rows over a spender's limit

## How it showed

An independent test of the wallet paid out a whole balance by a list. `cancel-list` was refused for lack of funds, and every row was paid.
A row of 9 BTC under a limit of 5 was signed, and kept its money from a list of 2 BTC for a day. The rerun of an interrupted `cancel-list` of 5,000 rows was still checking after 100 s.

## Cause

Single payments and lists had separate checks. Only the first let a cancellation use its payment's money, and only the first asked about the limit. The list fell back on the single payment's lookup for each row with a cancellation.

## Fix

Both take [one road](../one-road-to-a-signature.md). Rows that do not fit the limit are refused one by one and never signed. Rows with a cancellation are settled by the batch's own answers.

## Tests

`a_list_that_pays_out_the_whole_balance_can_be_cancelled`, `a_row_over_the_limit_is_not_signed_and_keeps_no_money_from_smaller_payments` and `the_rerun_of_a_cancellation_that_the_node_never_got_asks_about_no_single_row`.
