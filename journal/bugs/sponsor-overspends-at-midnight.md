# A sponsor overspent after midnight

An independent test paused the producer at the chain's midnight, while a sponsor's purchases waited. In two runs of four, more than the day's budget then left its account.

A new day, or a restart, began with what blocks had recorded on that day. Purchases that were signed before and still waited were left out. They now count too, so such a purchase uses up the budget of both days.

The test is `a_purchase_that_still_waits_at_midnight_counts_against_the_new_day`, in `crates/node/src/http/sponsor.rs`. The tester's case is a race, so its passing would prove little.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
