# Bug 34: `larkspur audit` passed thefts

## How it showed

It passed three histories in which both layers had stolen: 9 BTC from a vault whose reserve was 10, a late deposit of 100 BTC that had not been credited, and a handover to
strangers with one back in the same block.

## Cause

It looked for a theft only in the closing balance. The reserve hid a small one, and the theft of an uncredited deposit took its debt away with it. It also checked only the last baton of each block.

## Fix

The books now judge each transaction that spends a coin of the vault, from Basalt alone. Apart from payouts, honest signers make two kinds. A forward spends only a connector. A sweep has one output, at
a later address, and burns only fee outputs. Anything else is a theft, even if the coins stay in the vault, because a spend that is dressed as a forward can credit the thief with the vault's own coin. So is
a payout that spends an uncredited deposit, and a spend from a new address before the baton has named it.

The audit checks every baton, and every address that a handover names as skipped, since a sweep may pay those. A forward may have no further output that holds money.
A theft is reported even if the node then fails to answer.

## Cost

None for a node: the books only list what they find, and no rule reads the list. The audit still does not judge the size of a payout's fee or fee outputs, and it cannot see a payment to a deposit address
that is taken without the connector, since such an address does not show whose it is.

## Tests

`an_audit_finds_a_theft_that_is_smaller_than_the_reserve` and `an_audit_finds_the_theft_of_a_late_deposit_…` in `product/audit.rs`, and `a_handover_to_strangers_is_found_…` in the `audit` crate, failed before the fix.
`a_spend_that_is_no_whole_sweep_is_a_theft_…` there covers the disguises. With a temporary trace in the books, seeds 0 to 59 of the simulation listed no honest spend as a theft.

## Checked independently

The rules were read against extra outputs of a payout, disguised sweeps and forwards, and spends ahead of the baton. No theft that passes was found, beyond the two limits above.
