# Memo deposits around the change to the second rules

## How it showed

An independent attack on [version 2](../second-rules.md) amended a network that release 0.2.0 had founded, and found two faults. It also ran many forms of memo, and withdrawals to Taproot addresses across handovers, and reported nothing there.

1. A reorg 11 deep took the posting payout and the saved deposits after it. They then showed the memo's amount as `paid`, one output had both a `saved` and a `lost` entry, and a wiped node stayed `not_ready` for a wrapped memo.
2. The guide called a short payment safe after the first payout that follows `rules: 2` in the status. One was lost all the same with no fault, and another after a reorg of three blocks.

## Cause

1. A node read an undone credit's transaction by the rules that the *new* branch has at that height. We had seen that, and wrongly guessed that it was too rare to matter.
2. The status follows Larkspur's tip, payouts rely on the sealed block, and a payout that is not buried can move.

## Fix

1. The credit itself shows that the second rules made it, unless the first could have too. A saved deposit keeps its `paid` when it is mined again, and an output with an account's entry has none without one.
2. `/deposit-memo` has `any_amount`, which turns true once the posting payout is buried. The guide points at that. The attack's two scripts follow the old sentence, so they were not run again.

## What is left

If such a deposit paid more than its memo by less than the deposit fee, the credit fitted both rules, and `paid` could fall by that much after this reorg. That was [fixed later](paid-falls-with-the-rules.md).

## Tests

`saved_deposits_keep_their_entries_if_a_deep_reorg_mines_them_again_under_the_first_rules` fails without the first fix, and the attack's script now passes. The second has `any_amount_is_promised_only_once_the_payout_that_posts_the_second_rules_is_buried`.
