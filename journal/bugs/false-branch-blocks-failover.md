# A false branch blocked every later move to another Basalt server

## How it showed

An independent test of the clients suspected it from reading, and we reproduced it with the node's client and three servers. The first server showed five false blocks, was repaired, and then failed. The client did not move to its healthy second server.

## Cause

A node moves only to a server that has reached the newest tip which it has been shown, and that tip could only rise. It stayed on the false branch until Basalt had passed it, or the node was restarted.

## Fix

Whenever the server in use says that its chain ends, its tip replaces the remembered one. Another server must still have that tip or a longer chain, so a move never goes further back than the node's own server has gone.
The books have their own defence against a server that is behind them, which is unchanged.

## Cost

We know of none. A server that fails while it is still on its false branch keeps the others out as before, since they look as if they were behind.

## Tests

We saw `the_next_server_takes_over_from_one_that_was_repaired_after_it_had_shown_a_longer_false_branch` fail without the fix.

## The fix broke a promise

We were wrong about the cost. By promise 292 a node never moves to a server that has neither its newest block nor a longer chain. After its own server had gone back, as with an old disk, it did, although its books still held the longer branch.
The books refused to follow that server, so we know of no wrong answer.

The client now only notes where its server's chain ends. That tip replaces the remembered one once the node shows that it has left the longer branch, by asking for a block of the shorter chain or for the one after its end.
Books that are ahead of their server ask only for the block above their own.

We considered using only the second sign. A server that failed while the node read Basalt again would then have kept the others out.

`a_server_that_lacks_the_nodes_newest_block_does_not_take_over_from_one_that_has_gone_back` failed before. The older test never had its node leave the branch, so it demanded the very move that the promise forbids. It now asks for the first block after the repair, as a node does.
An independent test also showed the move on real processes, and its case now passes.

**Cost.** If the repaired server fails before the node has left the branch, the others stay out until it returns or the node is restarted.
By reading, a node that has just started remembers no tip, so its first choice can be a server that is behind its books. Those then wait, as they always have.
