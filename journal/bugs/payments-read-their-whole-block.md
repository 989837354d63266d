# Passing on a payment read the list of all payments in its block

## How it showed

After nodes began to [pass on payments](29-wiped-node-denies-deposit.md), [bug 42's backlog](42-slow-signers.md#the-first-case-run-again) of 4,500 deposits no longer finished on two cores. Seals fell over 100 blocks behind, and nodes stopped answering.

## Cause

To pass on a payment, or to acknowledge one, a node checks that its block is still on Basalt's best chain. The row that held a block's hash also listed every transaction whose deposits that block had changed. So each check read
and decoded that whole list, once for each payment and each peer. The work grew with the square of a block's payments, and took over half of the replica's thread. Anyone who filled a block with payments could have caused it.

## Fix

The hash has a table of its own, `deposits/hashes`, and the list is in `deposits/changed`.

## Cost

The store's version 3 has those two tables in place of `deposits/blocks`.

## Tests

`passing_on_a_payment_takes_no_more_work_if_its_block_holds_many`, in `crates/cosign/tests/custody/deposit_answers.rs`, counts the bytes that are read from the store, and failed before the fix. The backlog, played again on two cores at 100×, was cleared,
and every promise held. Nobody else has attacked this fix.
