# A node refused a cursor of deposits that it had given out

A review of the changelog against the documents of 0.2.0 found it. Those say that a list goes on until `next` is null.

## Cause

[An earlier fix](list-starts-over-for-released-clients.md) answered `malformed` if the node did not know the cursor's branch. The cursor also had only the end of its height, so any node refused it 383 blocks later, even without a reorg.

## Fix

The node tries every height with that end at which the account has a row in the cursor's place, so a cursor no longer expires. The row matters, since the hash has only 14 bits. Our first unit test left it out, and found a false match among 3,500 heights.

A node that does not know the branch cannot tell which deposits the reader has, so it must refuse, skip or repeat. It now starts over. Unless a rewind was sealed, that repeats only deposits that the reorg has mined again, which 0.2.0 could repeat too.
The released client stops at a cursor that does not descend, so two bits count the laps that are left. We did not store the branches on disk, since that would not help a node that never read one.

## Cost

A client that only appends pages can get a deposit twice after such a reorg. A list has four laps, and the height's wrapping around can take one in each pass. After the last it goes by position, as in 0.2.0, so yet another reorg in the same reading could hide a deposit.
One reorg in 16,384 still goes unnoticed. An unknown cursor costs one read for each 256 blocks of the account's history.

## Tests

`a_node_that_never_read_the_cursors_branch_skips_no_deposit` and `a_list_goes_on_where_it_stopped_however_long_its_reader_waits` both failed before. The first replaces a test that demanded the refusal.
