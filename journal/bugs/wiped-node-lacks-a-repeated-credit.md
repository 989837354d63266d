# A wiped node's feed lacked a repeated credit

The simulation's seed 30000005 found it. A deposit with a memo was credited under version 3 of the rules. A deep reorg undid it together with the posting of those rules, so its second credit named no payment. Another reorg removed it for good. A node that then lost its disk left that second credit out of its feed.

## Cause

An older credit's entry is built from its deposit's arrival. A new node looks for the undone transactions of older credits, but the state keeps only a deposit's first undone credit, and here that was a named one. So nobody looked, and the missing arrival read as no deposit.

## Fix

Such a deposit is its credit's only payment, and the first credit has named it. Its entry now follows from the sealed blocks alone.

## Test

`a_wiped_node_lists_a_second_credit_of_a_deposit_with_a_memo_although_no_block_holds_it_any_more`.
