# A Basalt server with no fee estimate was preferred to a slow one

## How it showed

An independent test of the clients found it on real processes. Two of five devices listed two servers. The first had no estimate, and the second took 2.2 s for each call. The devices never moved, and a saved withdrawal was unpaid after 90 s.

## Cause

[An earlier fix](one-failure-moves-to-a-slow-server.md) ranked being slow as worse than one failed call, and that already ranked as worse than having no estimate. A poll that brings no estimate is no failed call, so it was not passed to the other server either.

## What we tried first

We ranked having no estimate as worse than being slow. An independent attack showed that this was worse than the bug. A standby that takes 2.5 s a call is too slow to follow Basalt by, so nodes that moved to it stayed `catching_up`, and seals stopped.

## Fix

The ranks are as they were. A node whose server has no estimate takes the one that its surveys last found at another server, if that is at most a block behind. That needs no further call.

## Cost

A survey asks only for the urgent rate, so sweeps are priced by that rate meanwhile.

## Tests

`a_slow_server_lends_only_its_estimate_to_a_quick_one_that_has_none` got no estimate before either fix, and failed with the first one because the node had moved.
