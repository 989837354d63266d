# Announcements that waited for their quota kept other clients waiting

## How it showed

An independent tester found it on real processes. A stranger announced one transaction from each of 16 addresses, and kept their quotas empty with cheap calls. Another client's lookups then took up to 40 s, or got `busy`. No answer was wrong, but it cost the stranger nothing to go on.

## Cause

A node builds only 16 long answers at once. An announcement [waited for its quota](bug-announcement-uses-up-its-quota.md) while it had one of those places, and its client could make that wait last until the timeout.

## Fix

An announcement no longer waits. What it costs beyond its first charge becomes a debt, and the client's next calls are refused until that is paid off.

## Cost

The wait that a large announcement had now comes after it, as `rate_limited`.

## Tests

`an_announcement_does_not_wait_for_its_quota`, in `crates/larkspur/tests/product/deposits.rs`, fails without the fix. `a_client_that_owes_more_than_its_burst_is_refused` shows that the debt counts.
