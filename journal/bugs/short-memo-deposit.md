# A deposit that was short of its memo was lost whole

## How it showed

It was a known limit. An independent test of deposits paid 1 BTC less 200 sat beside a memo for 1 BTC, as a wallet does that takes its fee out of the amount. The reserve gained all of it.

## Cause

A memo names amounts so that several accounts can share an output, and nobody is credited if they add up to too much. One account was held to the same rule, although nothing needs sharing. For the same reason it lost any excess, and any second output.

## Fix

Under [version 2 of the rules](../second-rules.md), every output to the vault is a deposit for the memo's only account. We first meant to credit the lesser of what was paid and what was named, but that still loses the excess.
A memo also counts if the wallet was given its whole script as data, or took its hex for text. `chain::Memo` holds the rule for both the books and the deposits' entries.

A forward holds more than its memo names, so it keeps the exact reading. After a deep reorg a node tells a forward by its credit being just what the memo names. A depositor who added the deposit fee on top would now pass for one.
So a transaction with a forward's outputs is read exactly too, and no other is taken for a forward.

## Cost

A top-up can no longer ride on a deposit. A payment with no memo, or one that is short of a memo for several accounts, is still lost: nothing says whose it is. Nothing gives back what was lost under version 1.

## Test

`under_the_second_rules_a_memo_for_one_account_credits_all_that_was_paid`.

## A memo for several accounts

We had left that case because nothing says who bears the difference. But the reserve kept everything, which is worse for each of them than any division. Under version 4 the output is shared in proportion to the amounts, in `chain::Memo` and in the three judges.
We did not share an excess or a second output too. Each output would then make a row for each account, so one transaction could make millions.

`under_the_fourth_rules_a_payment_that_is_short_of_its_memo_is_shared_in_proportion` failed without the rule.

A payment with no memo stays in the reserve. Basalt does not say whose account it is for, and a refund to its input's address would often go to an exchange or a mixer and be lost as well.
