# Bug: a node returned to a stalled server after one second

## How it showed

An independent test of the Basalt client stalled the first server and let it catch up. The node went back after one second, where the documents say ten.

## Cause

Only a failed call was remembered. Lagging, a missing estimate and a flaw were not.

## Fix

A survey remembers those too. They rank last, so a server that was unwell still goes before one that is.

## Cost

A node stays on its second server for ten seconds more.

## Tests

We saw `a_server_that_had_no_estimate_is_not_used_again_at_once` fail without the fix.
The tester's case now passes on real processes, as does its control.
