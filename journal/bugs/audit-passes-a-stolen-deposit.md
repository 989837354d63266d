# The audit passed a stolen deposit

## How it showed

We knew of it, and the audit printed it as "not covered". An independent test then showed on real processes that nodes call a deposit `stolen`, by sealed sightings, while `larkspur audit` exits with 0.

## Cause

The audit was written before blocks recorded sightings. Basalt alone does not show whose a deposit address is.

## Fix

The audit collects the sightings of the blocks that it replays, and reads Basalt once more to follow those payments. Each must still lie at its address, be reclaimed by its owner's leaf, or be spent by a forward that credits its account and keeps to its limit. Anything else is a theft, with exit code 3.

Consensus does not check a sighting, so a miner could write a false one to accuse honest signers. One counts only if the transaction that it names pays that amount to the script of those terms. Its height is ignored, since a reorg can mine the payment elsewhere.
We first thought of trusting the sightings of spends, as nodes do. A thief with both layers can keep those out of the blocks, so the audit finds the spends on Basalt itself.

The promise check stages a stolen deposit in its part `operations`, and used to demand that the closing audit pass all the same. It now demands exit code 3 and that theft's txid. An independent reader saw that the theft would then hide any undecided finding, so the audit prints such a one under `besides`, and the check demands that there is none. Its two later thefts must now be named too, or the first would have satisfied their check.

## Cost

An audit reads Basalt twice, and keeps every sighting in memory. A payment of which no sealed block has a sighting is still not covered, and the audit says so.

## Tests

`an_audit_passes_a_reclaim_and_finds_the_theft_of_a_payment_from_its_deposit_address` is in `crates/larkspur/tests/product/audit.rs`. The tests in `crates/audit/src/deposits.rs` cover an overcharge of one satoshi, another account, and false sightings.
The first got exit code 0 with release 0.2.0.

The case that first showed it now passes on real processes, with and without its trigger.

## Checked independently

Another tester got the audit to accuse honest signers, but through [a fault of spare connectors](../spare-connectors.md#what-we-got-wrong), which is mended. It also found the weakness of the closing check that is described above.

## Following addresses, not sightings

Thieves with both layers can seal no sighting. The audit now derives the address of every watch, and follows each payment that Basalt shows there. A sighting only names one more address, since an announced payment may have no watch.

A map from keys to terms would take over 80 bytes an address, and a million addresses in each epoch would not fit. So the audit keeps 8 bytes of the key and 8 that lead to the terms, and derives a match again, since anyone can pay a key with the same start.
It holds 2^23 addresses at once, which is 128 MB besides the watches themselves, and reads Basalt once for each such part. These sizes are computed, and an audit of that size was not timed. An address that no block records stays invisible.
