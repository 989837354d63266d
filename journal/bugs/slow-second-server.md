# Bug: a slow second server was never used

## How it showed

An independent test of the clients killed a node's first Basalt server. Its second took 2.2 s for each call, and the node never followed it, although it did when that was its only server.

## Cause

A survey gave each server two seconds, and dropped what came later. A slow server was therefore never found fit.

## Fix

An examination now runs to its end, and a survey that cannot wait goes by the last one. A slow server ranks like one that has just failed, so it is used if the others are dead or stalled.
Waiting longer only when no server had answered would have left a node on a quick server that had stalled.

## Cost

A server that hangs can be chosen, or asked in another's place, for the ten seconds until its examination fails.

## Tests

We saw `a_slow_server_is_used_if_the_quick_one_has_failed_or_stalled` fail without the fix. The tester's case now passes on real processes, as does its control.

## Checked independently

An attack on real processes found that ranking a slow server like a failed one was [a new bug](one-failure-moves-to-a-slow-server.md).
