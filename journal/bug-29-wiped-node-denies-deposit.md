# Bug 29: a node with an empty disk denied a deposit that it had called saved

## How it showed

A node gave out an address, called the payment `saved`, and came back with an empty disk. It then answered `not_found`, and listed nothing for the account.

## Cause

To save room, a node recorded deposits only from the time when it first gave out an address or a memo. The lost disk took that setting with it, so the node read Basalt again and recorded nothing.

## Fix

Every node records every deposit, from genesis on. The setting is gone.

A reclaimed payment never touches the vault, but the witness of its reclaim names the account, and its control block names the vault. A reclaim also needs a relative lock time of 1,008 blocks, which shows without
witnesses. So a node fetches the witnesses of each block that has such an input, and records every reclaim from an address of a vault that the baton has named. The routes for deposits answer `not_ready` while a buried block is unread.

A witness proves a reclaim only if the output that it spends is Taproot, because a miner can spend a later witness version with any witness. So the node asks Basalt for that output too.

A payment that was stolen, or that still lies at its address, cannot be recovered from the chains: a key-path spend shows nothing, and a script-path spend shows only the hash of the account's leaf. So each node keeps a
list of such payments, and sends it to each peer after each connection. The receiver trusts none of it. It looks up an unspent payment in Basalt's UTXO set, and a spent one in the two blocks that the sender names. The sender
supplies the vault's key and root, which must give the address that the baton named for that epoch, so nobody derives an old vault. From then on the receiver follows the payment like its own, and has it forwarded.

That is also how a node finds what was paid to an address before it got that address back from a peer. We chose it over reading old blocks again for each new address, which a stranger could have demanded at no cost.

A node says `not_found`, or lists an account's deposits, only once it has caught up on these lists. A device needs the whole lists of as many devices as a roll call needs, its own included. Any other node needs that of one peer
which has caught up itself, and takes a stranger's word for that only after the lists of all the devices and listed peers to which it is connected.

Two limits follow from where the knowledge lies. A payment is lost to the nodes if every node that saw it loses its disk before a peer has its list, and must then be announced. And the peer on whose word a node has caught up
can hide a payment until an honest peer's list arrives. No peer can add or alter one.

## Cost

Signers now store a few rows for each deposit too. Anyone can make every node fetch a block twice, by putting an input with that lock time in it. Each reclaim takes one more call, which Bitcoin Core answers from version 25 on.

The peer protocol and the store are at version 3. Every payment crosses each connection once, and those that were never forwarded or reclaimed cross it again after each reconnection, at up to 512 a second. A node answers
`not_ready` for unknown transactions and for lists until that is done, so 100,000 outputs of dust at deposit addresses delay those answers by over three minutes after a start. [The threat model](../docs/security.md) bounds what lies cost.

## Tests

`a_node_that_comes_back_with_an_empty_disk_does_not_take_back_a_saved_deposit` in `crates/larkspur/tests/product/deposit_answers.rs` failed before the fix, and so did
`a_node_with_an_empty_disk_knows_a_payment_that_was_reclaimed` in `crates/cosign/tests/custody/deposit_answers.rs`.

`a_node_with_an_empty_disk_knows_a_payment_that_was_stolen` there was expected to fail. It asserts what it did and more, and a peer now takes part. The tests after it cover old sets, forwarding, reorgs, ten lies and the forged reclaim.
`payments_that_lie_at_their_address_outlast_the_loss_of_every_disk_in_turn` runs in the simulation, and the test of [bug 33](bug-33-theft-shown-as-reclaim.md) now ends by asking a real node with an empty disk.
We saw these tests fail with the checking of peers' payments, the check of the vault, the wait for peers or the demand for Taproot disabled, one at a time.

## Checked independently

The first fix held for saved deposits. It had left reclaims open, in the belief that they needed the witnesses of every block and every past signer set. They need neither, and the check added that part.
It tested a reclaim that a reorg undoes, and one from another network's address.

A second check attacked that part, and found that a witness was believed whatever it spent. `a_reclaims_witness_on_an_output_that_is_not_taproot_is_no_reclaim` shows it on a scripted chain, since our Basalt mines only what it relays.
The passing on of payments came with that check, and has had none of its own.
