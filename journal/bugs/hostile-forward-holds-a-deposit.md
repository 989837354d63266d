# One device could hold a large deposit in a forward that underpaid

## How it showed

We noted it by reading, when we added [spare connectors](../spare-connectors.md#what-is-left). It was not shown on real processes.

## Cause

Only honest coordinators kept a forward to what its richest deposits could pay again. Devices refused a forward that paid too much, and never one that paid too little.

## Fix

Refusing a low fee rate would not have been enough. A forward at the market's rate is a trap too if its other deposits can pay no more, or if one of them has an unmined parent that pays little.
A device now refuses all three, if the forward is costly to evict. It gives way once five devices have asked, so no wrong view shuts honest coordinators out. It does not give way with time, since a hostile device can stage a stall.

We weighed letting a held deposit evict the forward out of its higher limit. One device could then make every large deposit pay that limit.

## Cost

A device that has yet to learn of a payment holds a large forward's proposal for up to a second. Small forwards are signed on the coordinator's word, as before.
Four hostile devices still succeeded if an honest one was refused for the same connector, until [a later fix](honest-request-backs-a-trap.md).

## Tests

The three tests of refusals in `crates/cosign/tests/custody/held_deposits.rs` fail without the fix.
