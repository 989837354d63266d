# Bug: the dashboard said that nothing was lost after a theft

## How it showed

An independent test of the clients stole 50 BTC with a set's keys. Beside "The vault holds 40 BTC less than Larkspur owes", the dashboard blamed the reserve and said "Nothing is lost". With an empty queue it said "Yes, in order".

## Cause

The card on payments had that sentence fixed in it, and never looked at the vault.

## Fix

The card reads the vault too. While that is short, it says so, with or without a delay.

## Cost

None. The tester once saw `/quote` expect a prompt payment from a short vault. We did not change that, since a withdrawal that the remaining UTXOs cover is paid.

## Tests

`no_page_denies_what_the_node_knows_or_calls_a_short_vault_sound` gives the pages their answers in a browser, and we saw it name both pages without the fix. The tester's case now passes on real processes, as does its control.
