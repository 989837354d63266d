# A node that was cut off showed an old election

An independent test of the API cut three followers off together. Their status said `cut_off`, but `/election` showed as under way an election whose winners were in office.

## Cause

The route asked only whether the node's peers confirmed its chain, and the followers confirmed each other.

## Fix

It takes a roll call, as does the answer to an operator's vote. [No route chooses its checks](../checks-of-readiness.md) any more.

## Cost

Without word from the devices, the tally needs `even_if_behind`.

## Test

`a_node_that_is_cut_off_with_its_peers_only_takes_requests`.
