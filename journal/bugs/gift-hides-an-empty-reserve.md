# A gift to signers that were gone hid an empty reserve

## How it showed

An independent tester suspected it from reading, and another showed it on real processes. The first committee went away after its handover, and a stranger paid 3 BTC to its address. The market rose, and payments stopped with the alarm `reserve_empty`.
`/v1/vault` and `larkspur_reserve_sats` showed a reserve of 3 BTC, against a target of 2. So `LarkspurReserveLow` would not have fired, the runbook's top-up came to nothing, and the withdrawal stayed unpaid.
Without the gift, the runbook's top-up had that withdrawal paid.

## Cause

Signers spend no fees against what was paid to an old address, until it is swept. Operators were shown only the reserve of the balance sheet, which counts it.

## Fix

`/v1/vault` also shows `secure_reserve`, which leaves such payments out. The runbook's top-up, the metric and the dashboard use that. `reserve` keeps its meaning, so the balance sheet still adds up.

## Cost

The API has one more field. A top-up that a handover has overtaken joins the metric only once it is swept.

## Tests

`a_gift_to_signers_that_are_gone_is_not_shown_as_left_for_fees`, in `crates/larkspur/tests/cluster/old_addresses.rs`, fails if the two figures are the same. It does not read the metric.
The first case now passes on real processes: the metric showed 149,122 sat, the top-up came to 1.9985 BTC, and the withdrawal was paid.

## Checked independently

A tester read the fix, ran nothing, and found no mistake. Both figures come from the same books and the same loss. Where `secure_reserve` stops at zero, `deficit` holds the rest, so the runbook's sum is right.
