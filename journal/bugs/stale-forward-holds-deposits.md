# A forward that the market left behind held up its set's later deposits

## How it showed

An independent test of deposits found it on real processes. After 100 payments of 1,600 sat and a rise from 5 to 8 sat/vB, a deposit of 1 BTC was still `received` after 30 blocks, and in one run it ended `too_old`.
Forty ordinary deposits and a rise from 60 to 400 did the same to 10 BTC.

## Cause

The stale forward held the set's only connector. Its own deposits could pay no more, and the newcomer could not pay its whole fee to evict it. [An earlier fix](../forwards.md#what-a-review-found) had covered only a newcomer whose limit was large enough.
A large deposit inside such a forward was stuck too.

## Fix

A newcomer goes by a spare connector, and a large deposit is put in no forward that it could not leave. [The design](../spare-connectors.md) has the options and the cost.

## Tests

`crates/cosign/tests/custody/stale_forwards.rs` has both cases, a retired address, the policy's bounds, and seeded rounds of crowds and rises.

`four_devices_cannot_save_up_an_honest_ones_patience_until_a_large_payment_is_old` needed its payment to stay behind a hostile pin, which it no longer does. Its hostile devices now pin the four spares as well, and its assertions are the same.

We took out the spares, the bound on the fee, the turns and the sweep's exception one at a time, and each time a test there failed. An independent reader found the changed test as strict as before.

The case that first showed it now passes on real processes, with and without its trigger.

## Checked independently

Another tester found four faults, which [the design](../spare-connectors.md#what-we-got-wrong) describes. Three are mended, and their cases pass. Spares survived its handovers, reorgs, kills and wipes.
