# A scan with `--customers` left out the noted customers

## How it showed

In an independent test of deposits, `reclaim --scan --customers 100-200` succeeded and left the 1 BTC of customer 7, whom the wallet had noted. `redeposit` shares the search.

## Cause

The option replaced the noted ranges, so that a wallet with over 20 million noted addresses could still scan a part of them.

## Fix

The scan looks for both, and derives an overlap once. If together they exceed the limit, it looks for the named customers, sends what it finds, and fails with what it left out.

## Cost

A scan with `--customers` also derives the noted addresses.

## Tests

In `product/customers.rs`, `a_scan_for_some_customers_also_finds_those_that_the_wallet_has_noted` fails with release 0.2.0's programs, and passes now. The case that first showed it now holds, with and without its trigger.
