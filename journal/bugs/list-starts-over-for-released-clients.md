# A list of deposits that started over misled the clients of 0.2.0

## How it showed

A review of [an earlier fix](clients-misread-a-list-of-deposits.md) found it by reading. After a reorg, a node answered a cursor with the first page again. A client that follows `next` then had deposits twice, and the released Rust client ended the list there.

## Cause

The node knew that the reader's branch was gone, and not where each deposit had lain on it.

## Fix

A list now keeps the order of the branch on which it began, so its cursors always descend. A node remembers the last 512 heights of every branch that it has read, and which deposits a reorg has moved out of each block.
A node that lacks the cursor's branch answers `malformed`, and our own client then starts over.

We weighed three other ways, and built none. Going on by position, as 0.2.0 did, misses what moved up and repeats what moved down. Listing each deposit at its lowest row on any branch still repeats the latter. Always refusing would fail a released client at every such reorg.

## Cost

The branches are kept in memory. After a fork, each payment and arrival costs one more read for 512 blocks.

A released client gets an error if its node has restarted since the reorg or never read the undone blocks, if a rewind was sealed, or if it waits over 383 blocks between two pages near the tip. We [removed those errors later](deposit-cursor-is-refused.md).

An account's requests still start over. They could repeat in 0.2.0 too, since a request moves down the list when it is mined.

## Tests

Both are in `crates/cosign/tests/custody/deposit_lists.rs`. The first moves deposits up and down between the pages, and checks that the cursors descend. Both fail if the list starts over.
