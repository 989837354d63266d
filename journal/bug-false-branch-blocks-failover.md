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
