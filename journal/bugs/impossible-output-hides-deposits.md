# An announcement of an impossible output could hide the deposits beside it

## How it showed

We found it by reading, while [comparing the simulation's Basalt with the real client](settlements-without-witnesses.md#the-other-requests).

## Cause

A node looks up as many as 512 announced deposits at once, and takes a failed call to mean that none exists. Bitcoin Core reads an output's number as a signed integer, and may refuse one of 2³¹ or more. Basalt and the simulation accept it.
So with Core, a peer could have made each lookup fail and kept deposits from being forwarded. The client left such numbers out only when it checked a peer's payments.

## Fix

It leaves them out of every lookup.

## Cost

None.

## Tests

`an_announcement_of_an_output_number_that_core_refuses_does_not_hide_the_deposits_beside_it`, in `crates/node/src/basalt/tests/mod.rs`, plays Core's refusal, and failed before the fix. Core itself was not run.
