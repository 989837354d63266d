# Bug: one failed call moved a node to a server that it knew to be slow

## How it showed

An independent attack on [the fix for slow servers](slow-second-server.md) had a healthy second server drop one call. The node moved to its first, which took 4 s for each, and failed `/readyz` for 8 s. That fix had caused this.

## Cause

Being slow and having failed once were the same fault, and a tie goes to the first in the list.

## Fix

A slow server goes after one that has failed once, and before one that has failed twice within ten seconds.

## Cost

A node tries a failing server once more before it moves to a slow one.

## Tests

We saw `a_slow_server_goes_after_one_that_has_failed_once_and_before_one_that_keeps_failing` fail without the fix.
The tester's case now passes on real processes, as does its control. Nobody has attacked this fix.
