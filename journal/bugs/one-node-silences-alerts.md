# One faulty node silenced seven alerts

## How it showed

An independent test of the operator's tools suspected both cases from reading. We showed them with `promtool` on series that we wrote, and not on real nodes.

## Cause

Both rules believed the greatest figure of any node. A node that is cut off serves its last election, whose good figures silenced `LarkspurElectionSlow` and `LarkspurMajorityCheap`.
A node on a longer false branch made all the others count as [behind Basalt](frozen-books-raise-alerts.md), which took them out of the five rules on the vault.

## Fix

The rules on elections leave out a node whose tip is over 12 blocks below the highest. The rules on the vault compare a node with the lowest height of the ready ones, so a ready node is never left out. If none is ready, they use the median.

We did not leave out every node that is not ready, since these alerts matter most when none is.

## Cost

There are two recording rules. While no node is ready, a false branch at half of the scraped nodes still hides the others, and old books count again if over half have lost Basalt. `LarkspurNodeNotReady` then pages for every node.

## Tests

The last three tests of `deploy/alerts.test.yml` failed with the old rules.
`a_short_vault_is_noticed_although_neither_of_two_nodes_is_ready_and_one_is_on_a_false_branch` is expected to fail.

That test was later deleted, since no node's height rises with a false branch on a network with a block key or real work. See [checking-headers](../checking-headers.md).
