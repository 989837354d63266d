# `genesis` accepted thresholds under which nodes contradict each other

## How it showed

With 3 and 2 of 4, each half of a split passes a roll call, and a node can deny what another has shown. [That was known](../freshness-in-the-replica.md), and only the template had changed. An independent test showed that `genesis` still took such a plan.

## Cause

It checked only that the two thresholds add up to more than the number of devices.

## Fix

`larkspur genesis` refuses an emergency threshold that is no majority. Nodes still run such a genesis file, since networks were founded with one. Their founders must be able to rebuild it and compare hashes, so a plan can say `emergency_minority = true`.
The tests of the product use that, to keep covering those networks.

## Cost

No new federation has fewer than three devices, and none of four survives the loss of one without an emergency. Networks that exist keep [a part of the fault](minority-ignores-the-others.md).

## Tests

`founders_and_nodes_refuse_a_network_that_could_fork_or_freeze`.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
