# A reorg left a recycle's progress as it was

We knew this from [building the figure](../who-signs.md). A node kept one row with the furthest point, so one that had read a losing branch called the recycle done while other nodes did not.

It now also keeps a row for each block that changes the figure, and goes on from the row below each new block. That costs a table, `recycle_by_height`, with a few rows an epoch.
A figure that release 0.2.0 got wrong lasts until the next handover. The test is `a_reorg_that_undoes_the_sweeps_undoes_their_progress`.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
