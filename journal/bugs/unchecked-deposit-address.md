# Without `--genesis`, a node can give a thief's address

We knew of this since [the walk](../receipts.md) was added. One command without the option took a forged address, even in a wallet that had checked all its earlier ones.

## Fix

The last walk's checkpoint needs no genesis file, so a wallet that has one goes on from it. If that fails, or the node names another network, the command refuses. `deposit` also says when it has checked an address only against the node.
We did not store the Basalt server's URL, which may hold a password.

## Pinning the network at first use

We [built that](../prototypes/first-use-walk.patch). Pinning only the hash of genesis is useless, since a thief can name the true one. So a wallet that reached a Basalt server walked from its node's genesis, and the checkpoint pinned that network.
The expected failure then passed, because its thief keeps the true genesis. Three more tests on real processes failed:

| Case | Outcome |
|---|---|
| The thief pays 330 sat to its own vault, and names that output as the first baton. | The wallet shows the thief's address after a walk that succeeds, and pins the thief's network. |
| The wallet has no Basalt server. | It shows the thief's address. |
| An honest wallet reaches a Basalt server once, and later does not. | It shows no address, although 0.2.0 did. |

So it helps only a wallet that has a Basalt server and whose first node was honest. It also vouches for a thief that came first, and stops released scripts. We dropped it.
We did not try pinning the devices' keys and following their seals without Basalt. That is a light client, and the first node would still choose the keys.

## What no fix can do

A wallet that has only ever heard one node cannot tell that node's network from one that a thief has founded: both are valid chains with valid seals. Some fact must come by another way, and the genesis file is the least.
So the default wallet still trusts its node, for its deposits and its requests as well. The threat model says so.

## Cost

After one check, a wallet needs its Basalt server for each address, until `KEY.walk` is deleted. One key on two networks needs `--genesis` at each change.

## Test

`given_genesis_the_wallet_takes_the_vaults_addresses_and_no_thiefs_whatever_the_node_says` now also demands the refusal without the option.
`a_wallet_that_was_never_given_genesis_takes_no_thiefs_address` is expected to fail.
