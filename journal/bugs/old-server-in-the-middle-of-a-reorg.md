# A node that changed servers in the middle of a reorg followed the losing branch

## How it showed

We suspected it from reading [an earlier fix](restart-lifts-a-halt.md), and then showed it in a test. A node had begun to read a reorg that undid a sealed credit. Its next Basalt server had stalled on the losing branch.
The node followed that branch, raised no alarm, and took itself to be at Basalt's tip.

## Cause

A server counted as behind only if it ended below the books. In a reorg the books first go back to the fork, so for a while the losing branch is longer than they are.

## Fix

When the books lose a block, the node stores the server's tip. From then on it takes no block from a server that ends below that tip or beside it, and does not count as following Basalt until its books have got there.
So it does what it would have done if it had read the whole reorg at once. An alarm that it has raised stays.

It forgets that tip if the server turns out to be another network's, so that a wrong `basalt.url` can be put right.

## Cost

A server that begins to show a longer false branch now holds its node up until Basalt passes that branch, or until the node is wiped. Before, it had to [show all of it](false-halt-outlasts-the-repair.md).
That includes another network's server, if the node is stopped before it has reported that mistake.

The store has a new table, `reorg_winner`, in version 4. It is not synced by itself. A node that loses it in a power cut also has its books from before the reorg, like one that never saw it.

## Tests

`a_node_that_has_begun_to_read_a_reorg_does_not_go_back_to_the_losing_branch` and `nor_does_it_after_a_restart`, in `crates/cosign/tests/custody/recovery.rs`, failed before the fix. They change servers after each block of the reorg.
`a_node_that_was_pointed_at_another_network_with_a_longer_chain_follows_its_own_again` covers the wrong network.

## Checked independently

Each of those tests fails without its part of the fix. None of this was run on real processes.

The check broke the fix as it first stood, which stored only the tip's height. A node that had not read the whole reorg followed a losing branch that had grown just as long as the winner, and dropped an alarm that it had raised.
It now stores the tip's hash too. `nor_if_the_losing_branch_has_grown_as_long_as_the_winner` failed before that repair. A losing branch that grows longer than that tip is still followed, since the node cannot tell it from a second reorg.

A second tester read that repair, and found nothing. A healthy server that ends beside the stored tip is distrusted only until its next block. Nodes on real processes followed Basalt through reorgs of up to four blocks, with restarts. No losing branch was shown to them there.
