# The wallet did not know of an undone deposit that lay at its address

An independent test of the clients undid a saved deposit's forward with a deep reorg, and kept the market above its limit until its set had retired. The feed took the credit back. `reclaim` and `redeposit` then said that there was nothing to reclaim, and `redeposit --scan` refused the payment as credited. It repeated, and its control passed.

## Cause

Such a deposit's entry stays `saved`. The wallet looked only at entries that are `received` or `not_forwarded`, and its [refusal](redeposit-credits-twice.md) is from before [the feed listed undone credits](../undone-credits-in-the-feed.md).

## Fix

The wallet also looks up each saved payment that has no confirmation. `reclaim` takes it back. `redeposit` names it and fails, where it used to succeed if it had moved another, and moves it with `--undone`.

The tester proposed to move it by default. But a client that follows the guide of 0.4.0 still counts the first credit, and would credit its customer twice. The wallet cannot tell which guide the books follow.

## What is left

The node still shows such a payment as `saved` with no `problem`, and not in `pending`. A final entry must be the same at every node, and one that has joined may not know whether the output is spent. So the feed's `undone` entry is the only notice, and the guide now says what to do after one.

## Tests

`a_payment_whose_credit_is_undone_is_named_without_a_scan_and_can_be_redeposited_or_reclaimed`, in which a proxy plays the reorg. `a_redeposit_leaves_a_payment_that_is_credited_already` now demands a failure.
