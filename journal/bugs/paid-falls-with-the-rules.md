# A saved deposit's `paid` fell when a deep reorg undid the change of rules

## How it showed

We noted it by reading, when we fixed [its larger sibling](memos-around-the-second-rules.md). It takes a deposit that pays a little more than its memo names, just after the payout that posts version 2, and a reorg that removes both.

## Cause

A node had to guess which rules had read the deposit. If the excess was below the deposit fee, the credit fitted both, and the node went by the new branch, which had version 1 there.

## Fix

Only a credit of version 2 states [the height of its arrival](swept-deposit-changes-its-height.md), so the sealed credit now says which rules made it. The guess is gone. It costs nothing more.

## Test

`a_deposit_of_a_little_more_than_its_memo_keeps_what_it_paid_if_a_deep_reorg_undoes_the_second_rules` failed without the fix.
