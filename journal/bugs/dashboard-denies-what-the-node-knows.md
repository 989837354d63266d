# Bug: the dashboard denied what the node knew

## How it showed

An independent test of the clients found four wrong pages. A credit's `txid:vout` was "Not found". A final duplicate "may still be paid". `/#/search/100%` said that the node does not answer. A waiting transfer had a withdrawal's steps.

## Cause

The search used the index's credits only when it had no `vout`. Of the final errors it knew only a cancellation. Any error in the page's own code was blamed on the node. A request of unknown kind was taken for a withdrawal.

## Fix

The search lists an output's credits, and shows every final error. A `%` that escapes nothing is text. Only a failed call reads as "No answer", and the page's own errors are named as such. A request of unknown kind shows the three steps that all requests share.

## Cost

A withdrawal that no block has recorded, and that is found by its id alone, shows three steps until it is recorded.

## Tests

`no_page_denies_what_the_node_knows_or_calls_a_short_vault_sound` gives the pages their answers in a browser, and we saw it name these pages without the fix. It also checks that markup in a search stays text, which held before. We saw `its_search_finds_a_withdrawal_by_all_that_a_customer_may_know_of_it` fail at the stray `%`. The tester's case now passes on real processes, as does its control.
