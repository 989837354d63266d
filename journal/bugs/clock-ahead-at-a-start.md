# One start with a clock that was ahead switched off the guard against jumps

## How it showed

An independent tester found it on real processes. The nodes were restarted one by one, each with a clock that was an hour ahead for its first second. Two minutes later all clocks jumped an hour ahead for 5 s.
A block from 200 s in the future was sealed, and then nothing for 208 s. [Bug 47's guard](47-clocks-jump-ahead.md) should have kept that wait to about 15 s. Nothing was lost.

## Cause

The latest time that a node would believe began at its wall clock, and never came down. So a node went on believing the wrong time of its start after its clock had been put right.

## Fix

That limit now comes down with the clock. It stops a minute after the latest tip that the node has had, since the chain has borne out that much. So a clock that is far behind for a moment does not leave its node behind.

## Cost

If a node's tip is over a minute old while its clock jumps back and forth again, it catches up from that tip's time at double speed, or at once when it gets a newer seal. A restart ends that wait.
For a minute after a clock that was ahead is put right, its node still believes a jump of up to a minute past its tip. No format has changed.

## Tests

Both are in `testing/sim/tests/network/clocks.rs`. `so_it_does_although_each_was_once_started_with_its_clock_ahead` failed before the fix.
`clocks_that_were_far_behind_for_a_moment_are_believed_again_at_once` passed before too, and guards against a limit that falls too far.

## Checked independently

The first test fails without the fix, and the second if the limit falls all the way with the clock. The change was read, and no fault was found.
The first case was run once more on real processes, with four devices and three producers. Seals went on 16 s after the clocks were put back.
