# Bug: a late handover retired a set that had never forwarded

## How it showed

An independent test of an exchange's books paid 10 BTC to a watched address of a set that had just taken office, well within `good_for_seconds`. No handover was made for seven more epochs, because the market was over `fee_cap` or the baton's members were down.
The one handover that followed left the deposit `set_retired` for good, while the older set that had held the baton still forwarded. Its owner had to reclaim it.

## Cause

A set forwarded if it had a connector, or was among the seven newest that the baton had named. A skipped set cannot get a connector before it is named, and by then it was the eighth.

## Fix

A set that took office now forwards for as long as any older one has a connector. The keys of all those sets had to be guarded already, so no set that was safe to forget forwards again. They are listed as at risk until the end of that connector is buried.
Coordinators ask for the oldest waiting set's connector first. Newest first, the seventh new connector would have retired all the older sets that still waited.

The loss that a rewind records still goes by the old rule, since devices must agree on it. So this needs no new version of the rules.

We first planned to have the handover itself make connectors for the skipped sets. Only seven sets keep one, so that would have retired older sets at once, whose deposits the same stall had held up.
Giving such addresses a `good_for_seconds` of 0 would not have helped the first of them, since nobody knows of the stall yet.

## Cost

One payout makes one connector, so the sets are served about two Basalt blocks apart. If more than seven wait, each keeps its connector for six to twelve blocks.
Nodes keep the addresses of more sets derived after a long stall.

## Tests

`payments_to_every_set_that_took_office_while_the_baton_stood_still_are_credited` credited 7 of 16 payments without the fix.
`a_skipped_set_gets_a_connector_only_on_request_and_until_seven_later_ones_have_had_one` had demanded the refusal. It now shows where forwarding does end, and failed without the fix too. The lab and the simulation expect these forwards.

## Attacked independently

The first case passed on real processes, with either cause of the stall. The tester then let the market fall in two steps. Payouts made connectors for deposits that could not pay yet, which retired three sets within seven blocks.
A coordinator now asks for a connector only once the set's deposits can pay for a forward. `skipped_sets_whose_deposits_cannot_pay_yet_retire_no_older_set` credited 6 of 9 without that. Its first version passed either way, because its deposits were too poor to be announced at all.

Connectors that were of use could still retire a set whose own deposits had to wait, and `a_deposit_that_cannot_pay_yet_outlasts_the_forwards_of_seven_skipped_sets` was expected to fail.
Holding the next connector back would let a stranger's payment block every skipped set. [Joint forwards](../joint-forwards-outside-halts.md) need no connector, so now it is held back, and that test passes.
