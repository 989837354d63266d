# Two transactions of dust silenced every event stream of an account

## How it showed

An independent tester found it on real processes. A stranger paid 600 outputs of dust to an account's deposit address twice, with txids that it had ground for a moment. From then on a stream with `deposits=` for that account sent only
keep-alives, at every node, while two deposits were saved and a withdrawal was confirmed. The account's list also gave 1,001 items for a limit of 1,000.

## Cause

A position in [an account's list](31-payments-hide-a-deposit.md) comes from four bytes of the txid and the output's index, so a payer can make outputs share one. A page ended only after a whole position, and so could be over its limit.
The stream then asked the rate limit for more than a page. It was told that this is too large, took that for "not yet", and asked again for ever.

## Fix

A stream pays for what it has read a page at a time, so any amount can be paid for. A page now ends before a position that would overfill it, unless that position is its first.

## Cost

A page can be short although another follows, as it already could. It is still over its limit if one position alone is, since `from` cannot point inside a position. One Basalt block bounds that, and nothing is hidden by it.

## Tests

`dust_whose_outputs_share_positions_overfills_no_page_and_silences_no_stream`, in `crates/larkspur/tests/product/deposit_answers.rs`, failed before the fix. `a_stream_can_pay_for_more_than_a_page` covers a position that is larger than a page.

## Checked independently

The first case passed on real processes, also at the default rate limit. Pages of 1, 2, 7, 333 and 1,000 gave the same 1,202 deposits in the same order, each once. Only a page of 1 was over its limit, at a position with two outputs.
A position with more than 1,000 outputs was checked only by reading.
