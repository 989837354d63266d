# A node that was cut off took a withdrawal to the vault's new address

## How it showed

[The check of the promises](promise-check.md) found it with seed 3712. A device was cut off, and missed the seal that put a new set in office. Twenty seconds after another node had given out that set's address, the device
accepted a withdrawal of 50,000 sat to it. After the split the withdrawal was saved and paid, and its owner lost the money to the reserve.

## Cause

A node refuses a withdrawal to any address of the vault that it knows. It took its own list of offices to be complete once it had derived their addresses. But taking a request needed no roll call, so nothing showed that the list was not old.

## Fix

A withdrawal to a Taproot address is taken only after a roll call. The node then holds every seal that was decided before the request came, and so knows every address that any node could have given out. If the roll call fails, it answers `not_ready`.

Waiting only when the node's own tip is near a boundary would not do, since a node that is cut off from the producers has an old tip as well.

## Cost

A withdrawal to a Taproot address takes a roll call, and so do the requests after it in the same batch. While fewer than eight devices can be reached, no node takes one. Other kinds of address are taken as before, and a node that already holds the request still says so.

## Tests

`a_node_that_missed_a_change_of_office_takes_no_withdrawal_to_the_new_address`, in `crates/larkspur/tests/cluster/splits.rs`, failed before the fix. The act `missed_address` of `scripts/promises` plays the first case on purpose.
