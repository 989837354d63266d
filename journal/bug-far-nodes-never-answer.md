# Far from the devices, a node never answered

## How it showed

An independent test of the core put a round trip of 1.6 s between all nodes. Seals went on, but a follower said `not_ready` for all of 120 s.

## Cause

A node that is no device needs two round trips for a roll call, and a read waited a fixed 3 s.

## Fix

A read waits twice as long as the newest answered roll call took, but at least 3 s and at most a lease. So does an operator's call about a recovery. A node holds roll calls unasked, so it has that figure before its first client comes.

We did not simply raise the wait, since every client of a node that has just been cut off would then wait longer before it tried another.

## Cost

Just after one slow roll call, a read that fails can take 8 s to say so, where we had promised 3 s. A roll call of over 8 s still never succeeds, because a cold device relies on no word counting later than that.

## Tests

`a_read_waits_long_enough_for_far_devices_and_no_longer_than_usual_once_they_are_near` is in the replica.
The case that first showed it now passes on real processes, as does its control.
