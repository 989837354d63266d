# Bug 29: a node with an empty disk denied a deposit that it had called saved

## How it showed

A node gave out an address, called the payment `saved`, and came back with an empty disk. It then answered `not_found`, and listed nothing for the account.

## Cause

To save room, a node recorded deposits only from the time when it first gave out an address or a memo. The lost disk took that setting with it, so the node read Basalt again and recorded nothing.

## Fix

Every node records every deposit, from genesis on. The setting is gone.

A reclaimed payment never touches the vault, but the witness of its reclaim names the account, and its control block names the vault. A reclaim also needs a relative lock time of 1,008 blocks, which shows without
witnesses. So a node fetches the witnesses of each block that has such an input, and records every reclaim from an address of a vault that the baton has named. The routes for deposits answer `not_ready` while a buried block is unread.

One case stays open. A stolen payment cannot be recovered from the chains: a key-path spend shows nothing, and a script-path spend shows only the hash of the account's leaf. Only nodes that watched the address know it.
They would have to pass on such payments, and the receiver would have to check each against two Basalt blocks. We did not build that. The answer `not_found` now says what the node cannot see.

## Cost

Signers now store a few rows for each deposit too. Anyone can make every node fetch a block twice, by putting an input with that lock time in it. A Basalt miner can put a reclaim's witness on an output of an
unknown witness version, and so add a `reclaimed` entry without an amount to an account's list.

## Tests

`a_node_that_comes_back_with_an_empty_disk_does_not_take_back_a_saved_deposit` in `crates/larkspur/tests/product/deposit_answers.rs` failed before the fix, and so did
`a_node_with_an_empty_disk_knows_a_payment_that_was_reclaimed` in `crates/cosign/tests/custody/deposit_answers.rs`. `a_node_with_an_empty_disk_knows_a_payment_that_was_stolen` there shows the open case, and is expected to fail.

## Checked independently

The first fix held for saved deposits. It had left reclaims open, in the belief that they needed the witnesses of every block and every past signer set. They need neither, and the check added that part.
It tested a reclaim that a reorg undoes, and one from another network's address.
