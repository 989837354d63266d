# Announcements that waited for their quota kept other clients waiting

## How it showed

An independent tester found it on real processes. A stranger announced one transaction from each of 16 addresses, and kept their quotas empty with cheap calls. Another client's lookups then took up to 40 s, or got `busy`. No answer was wrong, but it cost the stranger nothing to go on.

## Cause

A node builds only 16 long answers at once. An announcement [waited for its quota](announcement-uses-up-its-quota.md) while it had one of those places, and its client could make that wait last until the timeout.

## Fix

An announcement no longer waits for its quota. What it costs beyond its first charge becomes a debt, and the client's next calls are refused until that is paid off.

## Cost

The wait that a large announcement had now comes after it, as `rate_limited`.

## Tests

`an_announcement_does_not_wait_for_its_quota`, in `crates/larkspur/tests/product/deposits.rs`, fails without the fix. `a_client_that_owes_more_than_its_burst_is_refused` shows that the debt counts.

## Checked independently

Another tester ran the case again on real processes. All 16 announcements were answered within half a second, and each of the other client's lookups within a tenth. Announcements of up to 2,300 payments succeeded too, even at 10 calls a second.

An announcement no longer waits for its quota, but it still keeps its place while it waits for a peer to store the addresses of a payment that is not mined. That can take 2 s for each address.
When a stranger repeated such an announcement from 32 addresses, another client's lookups took up to 1.7 s. From 180 addresses they took 5 to 25 s, in two runs, against at most 1.3 s if the payment was mined. No lookup failed.

We left that as it is, since it is a bounded delay that takes many addresses.
