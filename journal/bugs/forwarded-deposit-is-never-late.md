# A forwarded deposit that nobody swept was never called late

We found it by reading, while we looked for other readers of arrivals. A payment to an older set's address is forwarded, and then waits for a sweep. However long that took, its entry had no `delay`, and the node reported none.

## Cause

The time of a claim's arrival was looked up in a table that only deposits with a memo and older sets' forwards fill. The test used a memo.

## Fix

The claim itself says when it arrived, unless the first rules made it. That also holds at a node that has joined.

## Test

`a_forwarded_deposit_that_nobody_sweeps_is_called_late`.
