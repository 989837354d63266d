# Bug 29: a node with an empty disk denied a deposit that it had called saved

## How it showed

A node gave out an address, called the payment `saved`, and came back with an empty disk. It then answered `not_found`, and listed nothing for the account.

## Cause

To save room, a node recorded deposits only from the time when it first gave out an address or a memo. The lost disk took that setting with it, so the node read Basalt again and recorded nothing.

## Fix

Every node records every deposit, from genesis on. The setting is gone.

One case stays open. A payment that was reclaimed or stolen never touches the vault, and only the witness of its spend shows that it was a deposit. Nodes read blocks without witnesses, so one that did not watch
the address when the payment was mined does not know it. Closing that takes the witnesses of every block and the signer set of every past epoch. We did not build it.

## Cost

Signers now store a few rows for each deposit too.

## Tests

`a_node_that_comes_back_with_an_empty_disk_does_not_take_back_a_saved_deposit` in `crates/larkspur/tests/product/deposit_answers.rs` failed before the fix.
`a_node_with_an_empty_disk_knows_a_payment_that_was_reclaimed` in `crates/cosign/tests/custody/deposit_answers.rs` shows the open case, and is expected to fail.
