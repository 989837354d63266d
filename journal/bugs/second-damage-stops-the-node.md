# Bug: a second damaged store made the node exit

## How it showed

An independent test of the store started a node on a damaged copy, and later damaged a page of its new store. The node exited, and left that store in place.

## Cause

A process started over only once, so that a disk which corrupts every store would get attention. No document said so, and a supervisor's restart undid it anyway.

## Fix

The node starts over every time, but no more often than every five seconds. We considered counting only a store that had lasted a while, but any such limit leaves some pair of faults that makes a node exit.

## Cost

On a disk that corrupts everything, the node syncs again and again, and logs an error each time. It fails `/readyz` meanwhile.

## Tests

We saw `a_node_starts_over_every_time_that_its_store_is_corrupt` fail without the fix. The tester's case now passes on real processes, as does its control.
