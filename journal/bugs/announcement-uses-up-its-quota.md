# A large announcement used up its own quota

## How it showed

An independent tester found it on real processes. A client announced a transaction with 2,000 or 2,300 mined payments, and got `rate_limited` in 9 of 12 tries, although it had been quiet for 3 s before each.
The node had taken the payments, but the client could not learn that.

## Cause

An announcement waits for the quota that its payments and addresses cost, which leaves the client almost none. It then looked the payments up, and that lookup refused a client without quota.

## Fix

The announcement waits for the cost of its answer too. Only its first charge can refuse it.

## Cost

Such a call takes up to half a second longer at the default rate. The first charge now also covers its lookups in the mempool, which cost two calls each.

## Tests

`an_announcement_that_has_waited_for_the_rate_limit_is_not_refused_by_it`, in `crates/larkspur/tests/product/deposits.rs`, fails without the fix. The tester's case now succeeds in 8 of 8 tries.

## Checked independently

A tester made 22 announcements of up to 2,300 payments, and none was refused after its first charge. But the waits [let a stranger hold up other clients](announcements-hold-the-permits.md), so they have become a debt.
