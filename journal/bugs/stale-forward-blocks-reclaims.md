# A forward that the market has left behind keeps its deposits from being reclaimed

**This is open.** An independent test of deposits found it in release 0.4.0.

## How it showed

The signers forwarded 901 deposits at 5 sat/vB, and the market rose to 60 for a week. The deposits' limit of 2,048 sat did not allow a replacement. The owner of one, of 200,000 sat, could then not reclaim it at any rate, because a reclaim must outbid the forward's whole fee of 293,072 sat. With the default limit, 600 sat/vB did the same to 301 deposits, and a reclaim took 156,000 of the 200,000 sat.

No money is lost, since the forward is credited if the market falls again.

## Cause

Nothing withdraws a forward that its deposits cannot raise to the market. The coordinators deal with a reclaim that voids a forward, and not with the reverse. The simulated Basalt expires nothing. Bitcoin Core would drop the forward after two weeks, which is just when the set's keys need no longer be guarded.

## What would fix it

Once its deposits have aged, the reserve should evict the forward with another spend of its connector. That is a new kind of transaction for the policy, and a new way to waste the reserve: whoever pays 901 small deposits in a cheap hour could make it pay 293,072 sat. It needs a bound, and we have not designed one yet. So far, [only the advice](owner-is-told-to-wait-for-a-stalled-spend.md) is mended.

## Test

`a_payment_can_be_reclaimed_although_the_market_has_left_its_forward_behind` in `custody/aged_deposits.rs` is expected to fail.
