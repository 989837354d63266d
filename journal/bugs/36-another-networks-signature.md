# Bug 36: a wallet that was used on another network sent that network's signature

## How it showed

A key withdrew on one network, and then made the same withdrawal on another with a lower maximum fee. The node answered `bad_signature`.

## Cause

The outbox kept a request under its id, which does not name the network, and preferred the version with the higher maximum fee.
By the same mistake, `reprice` would sign for this network a withdrawal that had been asked for only on the other.

## Fix

The name of every file in the outbox covers the network, so a command sees only what was signed for the network of its node.

## Cost

The outbox is version 2. A request that version 1 kept is fetched from the node when it is needed. The files of unfinished commands keep their names.

## Tests

`a_wallet_that_was_used_on_another_network_can_withdraw_on_this_one` in `product/reruns.rs` failed before the fix.

## Checked independently

The code was read, and no fault was found. Every file that holds a request or a height is named for its network, and a request that comes from a node must carry this network's signature.
