# A node that had joined called honest deposits stolen

Three independent tests found it. After a node had joined by snapshot, an exchange widened its watch. The node then called a saved deposit `lost`, and named its forward as the theft. So it did with one that waited for a sweep.
Once every node had joined, 5,000 such entries also kept a new deposit from being announced, and so from being forwarded.

## Cause

The search before the snapshot passed over forwarded payments, and kept no trace of them. A late watch had their blocks read again, which took them for unspent. Their forwards were then found, had no arrivals, and so counted as thefts.
When a spend was found late, the list of waiting payments kept its unspent copy in memory, where it took one of the 4,096 announcements.

## Fix

[One function reads every block](../one-reader-of-blocks.md), and stores what each spend was. A spend that it has not read is no theft. A payment that is done leaves the waiting list at once.
A store of 0.4.0 hides such entries from its first start, and searches again.

## Cost

That page has it.

## Tests

`a_late_watch_does_not_bring_back_a_payment_that_was_forwarded_before_the_snapshot`, `the_wrong_rows_of_release_0_4_0_are_never_shown_and_are_mended` and `a_deposit_that_still_waited_in_the_vault_at_the_snapshot_is_shown_and_then_streamed_once` are in the simulation. `a_payment_whose_theft_is_found_late_waits_for_no_forward` covers the waiting list.
