# A node that had stopped pruning left deposits out of its lists

An independent test of joining and pruning removed `prune` from a node. Its list of an account's deposits then ended like a whole one, but lacked two saved deposits and every old payment that was never forwarded.

## Cause

Pruning deleted the rows of lists by their Basalt heights. Only the credits of the pruned blocks were read again, so a deposit that had waited for a sweep across that line was never listed again.

## Fix

A list's row goes only with its deposit: it stays while that has no credit, a reclaim, or a first credit in a kept block. A node that stops pruning also [searches the pruned Basalt blocks](../one-reader-of-blocks.md).
A store of 0.4.0 that has pruned lists its uncredited deposits again at its first start, and reads its credits once more.

## Cost

Pruning reads up to four more rows for each old row of a list, on its own thread.

## Tests

`a_node_that_has_stopped_pruning_lists_every_deposit`, and `the_wrong_rows_of_release_0_4_0_are_never_shown_and_are_mended` for old stores.
