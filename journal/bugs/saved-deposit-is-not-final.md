# A saved deposit is not final

This bug is open.

## How it showed

An independent test of the promises recorded it on real processes, in 4 of 5,639 entries, just after an emergency. The two that its report shows were `saved` and `provisional`, with `"final": false`. Release 0.2.0 promised that every saved entry is final.
The record is gone, so we could not trace why those sightings were late.

## Cause

Consensus lets a credit be sealed before the sighting that says whose the payment was. Until then another node may show no customer, amount or address, so [we call the entry provisional](../whose-deposit.md).

## Why no answer can be right

In that state a node has three choices, and each breaks a promise.

| It says | What breaks |
|---|---|
| `saved` and final | A final entry changes when the sighting comes. Release 0.2.0 did that, and [a stream never named the customer](stream-never-names-the-customer.md). |
| `credited` | It denies a seal, and takes back the `saved` of an older release. If nobody knows the payment any more, it stays so for ever, although the money can be spent. |
| `saved` and not final | A client that waits for `final` waits longer. We keep this one, since it only costs time. |

We built the first on the custody bench. The marked test passed, but `the_signers_of_a_forward_name_its_customers_after_a_power_cut_and_the_loss_of_the_disk_that_knew_them` failed.
A wiped node called the deposit final before it knew the customer, so an exchange would have credited nobody. We took it out.

Only a rule of consensus could remove the state, by making a credit wait for its sighting. But credits come in order, so one payment that no node knows any more would hold up all later ones.

## Tests

`a_saved_deposit_is_final_although_its_sighting_is_late` is expected to fail. It has a real payment forwarded, and its credit sealed before its sighting. Its first form set that state by hand, so no fix could have made it pass.
