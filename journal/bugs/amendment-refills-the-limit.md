# Each amendment of the daily limit let the reserve lose one limit more

## How it showed

An independent reading of the documents found that two of them disagreed. The threat model allows one `daily_fee_limit` at once, and the formats started each new limit unused. So hostile devices could burn the old limit in one block, and a new one in the next, even if that was a cut.

## Cause

We had [chosen that](../amendments.md#the-daily-limit), since a deep cut would take months to drain the old buckets. We had missed that a smaller bucket can keep the same share in use.

## Fix

It does so once a payout has posted version 4 of the rules. Older releases plan and check payouts by the old rule, so it could not change sooner. The three judges follow.

## Cost

A raise from 10 to 20 BTC while the limit is used up now gives 10 BTC at once, and no longer 20. A cut leaves as large a share of the limit used up as before.

## Our first fix stopped payments after a cut

It kept the level up to the bucket's new size. An independent test on real processes then had a withdrawal wait 74 blocks. Only a payout stores the new limit, and until then each plan cut the old level down afresh, so nothing was ever left for that payout.
A share of the old bucket falls at just the new limit's pace, whether or not that is posted.

## Test

`what_devices_have_burnt_still_counts_once_the_limit_is_amended` in `custody/tests/custody/burning.rs` failed without either fix.

We also checked whether [new rules that overtake fee settings](amendment-blocks-another.md#fixed-under-version-4) can change the limit sooner or shorten a notice. They cannot: only the next number can be approved, and fee settings cannot while anything waits.
`no_order_of_amendments_shortens_a_notice_or_changes_the_fee_settings_twice_within_one` has both layers approve whatever they can in every block.
