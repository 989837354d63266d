# A node that was cut off took a withdrawal to the vault's new address

## How it showed

[The check of the promises](../checks/promise-check.md) found it with seed 3712. A device was cut off, and missed the seal that put a new set in office. Twenty seconds after another node had given out that set's address, the device
accepted a withdrawal of 50,000 sat to it. After the split the withdrawal was saved and paid, and its owner lost the money to the reserve.

## Cause

A node refuses a withdrawal to any address of the vault that it knows. It took its own list of offices to be complete once it had derived their addresses. But taking a request needed no roll call, so nothing showed that the list was not old.

## Fix

If a node may have missed an office, it takes a withdrawal to a Taproot address only after a roll call. It then holds every seal that was decided before the request came, and so knows every address that any node could have given out.
If the roll call fails, it answers `not_ready`.

Asking whether the node's own tip is near a boundary would not do, since a node that is cut off from the producers has an old tip as well. But slots rise along a chain, so no chain grows by more than a block a second.
A node whose last sealed block is 1,000 blocks before the next election therefore knows for 1,000 seconds that there is no new address. The lottery is thirty times slower than that, so only a clock that has lost nearly all the time since that seal could mislead it.

The first version asked for a roll call every time. The stories that record withdrawals while a quorum is away then failed, since no node took the ones to Taproot. We changed the rule and left those tests as they were.

## Cost

In about the last eighth of an epoch, and until its winners are in office, a withdrawal to a Taproot address takes a roll call. So do the requests after it in the same batch. While roll calls fail, a node stops taking such withdrawals
after as many seconds as the epoch had blocks left, which is 48 minutes at most. Other kinds of address are taken as before, and a node that already holds the request still says so.

## Tests

`a_node_that_missed_a_change_of_office_takes_no_withdrawal_to_the_new_address`, in `crates/larkspur/tests/cluster/splits.rs`, failed before the fix. `a_node_may_have_missed_an_office_once_a_block_a_slot_would_have_closed_the_election`, in the chain's `seals.rs`, pins the bound. The act `missed_address` of `scripts/promises` plays the first case on purpose.

## Checked independently

We found no other way to have such a withdrawal taken. A quote follows a roll call, and a batch stops at a Taproot recipient until the roll call has ended. No route shows an elected set's address before its seal: the addresses that a node
derives ahead are kept apart from those that it lists. The wallet reports `not_ready` as not final, and the example client and the lab's users send the same request again. The bound holds for every valid chain, since a block's slot must be above
its parent's. All of that is from reading. On a release build of the first version, `missed_address` with seed 3713 broke no promise.

We too saw the first version fail a story of a split, and had five stories pay P2WSH in place of Taproot. The bound made that needless, so they have their old workloads back.

The documents still said that a node without a quorum takes every request. They now say otherwise, and that an account's later requests wait behind a refused one.

A second check attacked the bound alone, also by reading, and it held. A later set is seated at or above its closing block, on a chain through this node's sealed block. A void election leaves the next closing height behind the node, and an empty disk
leaves it at genesis, so both bring a roll call. Producers that mine old slots only make the chain slower than the bound. A node that is still looking for a passed-over set takes no Taproot recipient at all.

Two things can defeat it, and the threat model assumes the first away. One is clocks that differ by about as long as the rest of the epoch takes to mine, whether the node's is behind or both quorums' are ahead. A node's own clock is now [trusted less](old-clock-takes-a-withdrawal-to-the-vault.md). The other is a rival seating of an epoch before the one in office,
which takes 11 hostile devices, and which a roll call would not show either.
