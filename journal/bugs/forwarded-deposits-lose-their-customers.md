# Forwarded deposits lost their customers with one disk

## How it showed

Independent tests of deposits and of the API both found it on real processes. One node gave out 2,000 addresses, which got 4,000 payments, and it lost its disk just after the first forward was mined. Of about 1,000 entries that it had shown with a customer and as not provisional, 112 to 632 stayed `unattributed` for good. An exchange would never have credited them.

## Cause

The forward cleared `provisional`, although it does not say whose a payment was. Only the first node kept that, and it passed on 256 sightings at a time. The signers had read every customer number in the forward's terms, and kept none.

A reclaim cleared the flag in the same way.

## Fix

An entry is provisional until its sighting is sealed, and the signers keep what they sign. [whose-deposit](../whose-deposit.md) has the design and its cost.

## Tests

They are in `crates/cosign/tests/custody/attribution.rs`.

- `the_signers_of_a_forward_name_its_customers_after_a_power_cut_and_the_loss_of_the_disk_that_knew_them`
- `a_reclaimed_payment_is_provisional_while_it_shows_what_only_its_node_knows`
- `a_coordinator_cannot_give_a_payment_to_another_customer_by_having_false_terms_signed`, which guards the fix itself.

`a_payment_is_provisional_until_its_sighting_is_sealed_and_then_every_node_tells_it_alike` had asserted that a forward clears the flag. It now asserts the opposite.

Each failed with the earlier code for deposits, but for the one that guards the fix. The first case now passes on real processes.
