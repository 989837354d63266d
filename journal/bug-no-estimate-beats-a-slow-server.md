# A Basalt server with no fee estimate was preferred to a slow one

## How it showed

An independent test of the clients found it on real processes. Two of five devices listed two servers. The first had no estimate, and the second took 2.2 s for each call. The devices never moved, and a saved withdrawal was unpaid after 90 s.

## Cause

[An earlier fix](bug-one-failure-moves-to-a-slow-server.md) ranked being slow as worse than one failed call, and that already ranked as worse than having no estimate. A poll that brings no estimate is no failed call, so it was not passed to the other server either.

## Fix

The three faults that stop payouts now rank as the worst: being behind, failing repeatedly and having no estimate.

## Cost

If the server in use hangs and the other has no estimate, the node moves only once the hung examination has failed, after ten seconds.

## Tests

We saw `a_slow_server_is_used_if_the_quick_one_has_no_estimate` fail without the fix. The case that showed the bug now passes on real processes.
