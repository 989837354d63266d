# A restart forgot that a request was cancelled

## How it showed

The guide admitted it, and an independent test showed it on real processes: `cancelled` and `final` became `not_found`, whose advice is to send the request again.

## Cause

No block holds a cancelled request, and its id reveals nothing. The node kept the last 10,000 such ids in memory.

## Fix

The table `chain/cancelled` has a row for each. We first meant to write it when a cancellation displaces a request in the mempool, but that costs its sender nothing, so anyone could fill the disk. The cancellation's entry now carries the displaced request, and the row is written when a block records the cancellation, which pays a fee.

The same function covers a sibling: a recorded request that lost a reorg to its own cancellation was never noted at all.

A node that never held the request, or that lost it before the cancellation was recorded, still answers `not_found`. It has nothing to connect the id with. Sending the request itself gets the true answer at any node.

## Cost

One row of 65 bytes for each cancellation, and one lookup for each request that a reorg undoes for good or records again.

## Tests

In `crates/chain/tests/chain/named.rs`: `a_cancelled_request_is_still_called_cancelled_after_a_restart` and `a_recorded_request_that_loses_a_reorg_to_its_cancellation_is_called_cancelled`.

## Checked independently

The case that first showed it now holds. Another tester cancelled requests across kills, and found [one form that is still unknown](cancellation-with-both-is-unknown.md).

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
