# A statement was called complete without its customers

## How it showed

An independent test of deposits found it on real processes. A statement's range ended between some credits and their sightings. It was marked complete, and 202 of its 512 deposits had no customer and no fee, although the feed named them all.

## Cause

The wallet stopped reading the feed at the end of the range. A customer can be named in any later block.

## Fix

It reads on while a deposit of the range is unattributed. If one still is at the end of the feed, the statement has `"complete": false`, and the wallet warns.

## Cost

Such a statement reads more of the feed.

## Tests

`a_statement_reads_on_for_a_late_customer_and_is_not_complete_without_one` is in `crates/larkspur/tests/product/customers.rs`.

It fails with the programs of 0.2.0. The first case now passes on real processes.

## The case became a race

That case later failed to stage the bug in one of five runs, because no sighting came after its credit. It makes sightings late by stopping the node that gave out the addresses.
Since [signers keep what they sign](forwarded-deposits-lose-their-customers.md), they offer those sightings themselves, and at 256 a block nearly keep up with the forwards. In two traced runs only 108 and 169 deposits were late.

A copy of the case mines six blocks at a time, so each credit comes right after its forward. Its checks are the same. With 0.2.0 it showed the bug, for 773 of 1,023 deposits, and passed without its trigger. With the fix it passed twice.
