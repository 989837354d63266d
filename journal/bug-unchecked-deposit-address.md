# Without `--genesis`, a node can give a thief's address

We knew of this since [the walk](receipts.md) was added. One command without the option took a forged address, even in a wallet that had checked all its earlier ones.

## Fix

The last walk's checkpoint needs no genesis file, so a wallet that has one goes on from it. If that fails, or the node names another network, the command refuses. `deposit` also says when it has checked an address only against the node.
We did not store the Basalt server's URL, which may hold a password.

## What no fix can do

A wallet that has only ever heard one node cannot tell that node's network from one that a thief has founded: both are valid chains with valid seals. Some fact must come by another way, and the genesis file is the least.
So the default wallet still trusts its node, for its deposits and its requests as well. The threat model says so.

## Cost

After one check, a wallet needs its Basalt server for each address, until `KEY.walk` is deleted. One key on two networks needs `--genesis` at each change.

## Test

`given_genesis_the_wallet_takes_the_vaults_addresses_and_no_thiefs_whatever_the_node_says` now also demands the refusal without the option.
`a_wallet_that_was_never_given_genesis_takes_no_thiefs_address` is expected to fail.
