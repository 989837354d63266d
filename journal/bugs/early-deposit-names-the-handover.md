# A deposit that is mined ahead of its handover names the wrong block

This bug is open. An independent check of clients' records undid a buried handover, and had a deposit with a memo mined again before it. The deposit lay in block 12, and its final entry said 15. Its account and amount were right.

## Cause

The books find such a deposit when they connect the handover, and record it at that block. Under version 2 of the rules, its sealed credit states [the same height](swept-deposit-changes-its-height.md).

## Options

We built none of these.

| Cure | What it takes |
|---|---|
| Have the credit state the payment's own height. | It is the whole cure, but needs a new version of the rules. |
| Keep that height in a table of the node's own. | Old stores must read Basalt again, and their final entries change. After a deep reorg a new node has only the credit, so the height changes once more. |
| Show null. | Final entries change at the upgrade, and an undone credit does not say that it was such a deposit. |

## Test

`under_the_newest_rules_such_a_deposit_names_its_own_block` is expected to fail. The documents now define that height as the block that brought the deposit to the vault.
