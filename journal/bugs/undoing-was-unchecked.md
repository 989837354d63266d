# The values for undoing a block were not checked

## How it showed

[An independent reading of the supply check](../checks/attacking-the-parts-receipts-and-supply.md#limits-that-we-saw-and-left) noted it. No such bug is known in the executor. We planted one, which keeps a balance that is one satoshi off, and a reorg then left the account with that balance and no alarm.

## Cause

Each write keeps the value that it replaces. A reorg puts those values back and executes nothing, and the check read only the new values.

## Fix

The check compares each kept balance and advance with the parent's state, or with the block's own earlier write of that key. It also compares the kept last credit. A block that fails is refused like one that mints.

## Test

`a_reorg_mints_nothing_in_a_build_that_keeps_a_wrong_balance_for_undoing_a_block` failed before the fix. Its first version undid one block and saw the right balance, since the chain still had the parent's state in memory. It now undoes two.
No planted bug covers the advances or the last credit.

## Cost

One more lookup for each write. We did not measure it.
