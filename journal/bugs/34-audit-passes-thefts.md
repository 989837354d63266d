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

None for a node: the books only list what they find, and no rule reads the list.

## Tests

`an_audit_finds_a_theft_that_is_smaller_than_the_reserve` and `an_audit_finds_the_theft_of_a_late_deposit_…` in `product/audit.rs`, and `a_handover_to_strangers_is_found_…` in the `audit` crate, failed before the fix.
`a_spend_that_is_no_whole_sweep_is_a_theft_…` there covers the disguises. With a temporary trace in the books, seeds 0 to 59 of the simulation listed no honest spend as a theft.

## Checked independently

The rules were read against extra outputs of a payout, disguised sweeps and forwards, and spends ahead of the baton. No theft that passes was found, beyond the two below.

When the audit was made to ignore the books' list of thefts, `a_spend_that_is_no_whole_sweep_is_a_theft_…` failed.

## Theft by a fee

Signers who work with a Basalt miner could take the whole reserve as one payout's fee, or as a fee output that a sweep then burns, and the audit passed. The books now compare each payout with the budget that its signers had.

- A fee beyond what its users paid, or fee outputs, of more than their half of a whole day's limit are a theft, with exit code 3. No honest signer signs that on any branch.
- More than was left of the daily limit, or more than half of the reserve, ends the audit with code 4. An honest payout can look so if a reorg has undone a top-up, or has moved payouts closer together. The audit allows for what five blocks restore, so that
  a shallow reorg does not as a rule cost an honest history its pass.

The four tests at the end of `audit/src/tests.rs` fail when these findings are ignored. With a temporary trace in the books, neither the simulation's tests nor those of custody listed an honest payout. The one payout listed was a test's own robbery by both layers.

A second check read these rules against the signers' budgets, those of a short vault included, and found no theft that passes and no honest payout that is called a theft. A payout that overstates its users' fees is found by the replay.
Code 4 is lasting, however: once a reorg has put an honest payout over its budget, no later audit of that history passes.

## What no audit can see

A fee within those budgets may still be far above the market rate, but Basalt keeps no record of what the signers' servers estimated.

A deposit address is a Taproot key that commits to its account and its fee limit, and signers spend it without revealing either. The account of a first deposit is on neither chain. So to everyone but its owner, the theft of such a payment is
a stranger's spend of a stranger's coin. Nor can an outsider tell whether a forward charged it more than its limit. The owner can see both, and the vault owes nothing for a payment until it is forwarded.

Every audit that passes now lists both under "not covered", and in `not_covered` of its JSON.
