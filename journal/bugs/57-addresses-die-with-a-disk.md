# Bug 57: the addresses that a node watched died with its disk

## How it showed

A node gave out an address and came back with an empty disk, as the runbook allows. A payment to the address was still unspent after 21 blocks, and the node said `not_found`.

## Cause

A deposit address looks like any other Taproot output, so neither chain can give the list back. It lay on one disk only.

## Fix

Every node watches what its peers watch. A node answers a client only once a peer has synced the address, and says `not_ready` if none has answered in two seconds. In the background it sends its whole list to each peer after
each connection, so the address spreads, and a wiped node gets it back. A receiver derives each address again, since a wrong account for it would keep its payments from being forwarded.

Addresses cost nothing to make, so the copies have their own list of 500,000. A stranger can fill it, but cannot take the room of a node's own clients, or push out an address that is still good. While every peer's list is full, an answer has
`"copied": false`. Refusing to answer would have let the stranger stop all deposits.

So each peer that a node's operator has listed gets a list to itself. It holds only what one of the two has given out, and each sends it back to the other, ahead of all copies. Two nodes that list each other therefore keep
their addresses whatever strangers do. Nothing in that list comes from a third node, or a flood would reach it through the honest peer.

## What stays open

A node that nobody lists has no such room, and no rule can give it one. Suppose that some rule had a peer store the address of every such node. The attacker then runs our own program, under fresh peer ids and for fresh
accounts. A first deposit comes before any balance, so nothing on either chain tells those nodes from an honest one, and the rule stores their addresses too. Each holds a random key that the peer must be able to give back for
a week, so each takes at least 32 bytes for that long. A bounded disk must therefore refuse or drop one, and that one may be the honest node's.

All that a rule can do is to set the price of the flood, and the attacker pays for each address no more than an honest node does. So we built none of these:

- A share for each peer id, or evicting the largest source, fails because ids are free. Eviction would also break the word that `copied` gave. Shares by subnet fail because honest nodes relay the flood.
- Room for accounts with a balance does nothing for a first deposit, and anyone can ask for addresses of another's account.
- Work for each address costs the attacker what it costs an exchange. A client waits two seconds for a copy. If the work took all of that, 500,000 addresses that are good for a week would take 1.7 cores, and ten times the disk would take 17. A node's public API would also do that work for anyone.
- A node could refuse to give out an address that has no copy. The same flood would then stop its deposits for a week. A client that wants this can treat `"copied": false` as a refusal.
- Room for the addresses of any member or device would help only the operators who can list each other anyway, and the threat model has them serve the public from a node without keys.

Recording addresses on Larkspur was the alternative. It would have needed a fee from users who have no balance yet, and six minutes for the seal.

## Cost

A deposit address takes a round trip and a sync at a peer. Each node may store 150 MB more, and 300 MB for each peer that it lists. It looks up every Basalt output in its list, and sends each peer up to 512 addresses a second after a connection. The peer protocol and the store changed.

## Tests

`a_payment_to_an_address_that_is_still_good_is_forwarded_after_its_node_has_moved_to_a_new_machine` in `crates/larkspur/tests/product/deposit_answers.rs` failed before the fix.
`an_address_outlasts_the_loss_of_every_disk_in_turn` runs in the simulation, and `a_peer_cannot_make_a_node_watch_an_address_under_the_wrong_account` in `cosign`.
`two_nodes_that_list_each_other_keep_their_addresses_although_a_stranger_has_filled_every_list_of_copies` runs in the simulation, and `a_node_copies_an_address_although_a_stranger_has_sent_it_500_000` shows what stays open.
Each of the others fails with its rule disabled.
Tests that needed a payment that no node knows now derive its address themselves.

## Checked independently

Any stranger could answer that it had stored an address. After filling the honest peers' lists, it could have a client told `"copied": true` of an address on one disk. A node that has a device or a listed
neighbour among its peers now takes only their word. `a_strangers_word_that_it_has_stored_an_address_does_not_count_where_a_device_can_be_asked` in `replica` failed before that.

By reading, messages, memory and disk are bounded, and each derivation and sync is charged to its sender. But the rate limit lets one peer fill a list in about two minutes, and the list then spreads.

A second check broke the first one's rule. A peer counted as a neighbour if either side had listed the other, and any stranger can say that it has. Only a node's own settings count now.
`a_peer_that_lists_a_node_is_its_neighbour_but_is_not_listed_by_it` in `p2p` and the end of the test in `replica` show that. The room for listed peers came with that check.

A third check read that room, and found no way for a third node to fill it or to push an address out of it. Listed peers are named by their keys, so their number bounds the disk. It also wrote out why the rest cannot be fixed.
