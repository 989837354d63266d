# Crossing dials kept devices apart

An independent test of the core restarted five devices together, behind links with a round trip of a second. Seals stalled for 45 to 100 s in six runs of six. When only one side of each pair could dial, two seals took 20 s.

## Cause

A dialler has its connection one trip before the listener does. When two dials cross, each node keeps its own and refuses the other's, so both end.
Both then dial again after a wait that differs by at most half a second. That is no more than the trip, so they cross again, and only a slow random walk parts them.

## Fix

A node knows that dials have crossed when it refuses one while its own is unanswered. The higher identity then waits for twice the time that its dial took, in which the lower one connects alone.

We considered two other cures, and built neither.

- Keeping the connection that the lower identity dialled would save one attempt. But a node would hold two connections to a peer for a moment, and every layer above assumes one. A copy of a key could also displace the original.
- A longer wait after every refused dial needs no sign of a crossing. But a witness notices a copied key by how often the copy dials, so that would weaken the guard.

## Cost

The first attempt is still lost. If the lower identity's dial fails, the higher one is late by that wait.

## Test

`after_two_dials_have_crossed_on_a_slow_link_only_one_side_dials_again_soon` failed with the wait set to nothing. The case that first showed it made its two seals in 21 to 22 s, in three runs of three.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
