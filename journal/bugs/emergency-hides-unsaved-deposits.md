# Bug: in an emergency, the status said that all was well while deposits waited

## How it showed

An independent test of the clients took two of five devices down past the deadline. A deposit with 30 confirmations and a transfer were not saved. `delay` and `deposit_delay` were null, and the dashboard said "Yes, in order".

## Cause

The status dropped a late seal in an emergency, because withdrawals do not wait for seals then. Deposits and transfers do, unless a later withdrawal's payout settles their blocks.

## Fix

With a late seal in an emergency, `deposit_delay` says `awaiting_seal` while a credit is not final. `delay` says so while blocks that are 12 deep and not final hold requests that paid fees, and no unsaved withdrawal will settle them. The headers' running sum of fees tells that without reading a block. A withdrawal's own `delay` is unchanged.

An empty payout would save them, but anyone could then spend the reserve with a transfer in each block. We left that alone.

## Cost

The alerts on delays now fire in such an emergency. The deposits and transfers still wait.

## Tests

We saw `in_an_emergency_the_status_says_that_a_deposit_and_a_transfer_are_not_being_saved` fail without the fix. The tester's case now passes on real processes, as does its control.
