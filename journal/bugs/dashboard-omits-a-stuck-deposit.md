# Bug: an account's page left out a stuck deposit

## How it showed

An independent test of the clients saw a stuck deposit of 1 BTC leave "Deposits that are not saved" once 110 newer ones were saved.

## Cause

The page filtered the first page of all the account's deposits.

## Fix

It adds the feed's `pending` list, which has the waiting deposits of any age. It reads three pages of that at most, and says when there may be more. It also says that deposits which ended with no credit are listed only among the newest.

## Cost

Up to three more calls a second while an account's page is open.

## Tests

`no_page_denies_what_the_node_knows_or_calls_a_short_vault_sound` gives the pages their answers in a browser, and we saw it name this page without the fix. The tester's case now passes on real processes, as does its control.
