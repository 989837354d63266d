# Bug: an estimate lasted three blocks without an answer

## How it showed

An independent test of the Basalt client refused a device's polls for two blocks. It still showed 5 sat/vB in a market of 50.

## Cause

The estimate expired only once a third block had come.

## Fix

It also expires when a poll fails after the second. Counting blocks alone would drop it whenever two came before one poll had returned.

## Cost

A signer whose polls fail stops signing payouts one block sooner.

## Tests

We saw `an_estimate_is_dropped_after_two_blocks_in_which_polls_fail` fail without the fix.
The tester's case now passes on real processes, as does its control.
