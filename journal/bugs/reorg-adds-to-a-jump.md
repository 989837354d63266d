# A shallow reorg adds to what a jump of the market costs the reserve

## How it showed

An independent test of the core filled the payouts with a flood, raised the market from 5 to 500 sat/vB, and undid the last payouts. The withdrawals that were then unpaid stood to lose 5.92 BTC with no reorg, 6.90 at depth two and 8.37 at depth five. The threat model said 7.7 at most, and release 0.4.0 stays at 5.92.

## Cause

[The mined count](../mined-count.md) lets a withdrawal in at the old price for each one that an unburied payout has paid. A reorg puts those back in the queue, and recorded fees are final. Each full payout adds about 0.5 BTC.

## What we tried

Honest producers could leave the newest payouts out of the count, which needs no new rule. We played that in [the model](../prototypes/price_rules.py), with 60 draws.

| Newest payouts left out | Most payouts that a reorg adds | Mean fee at the peak, over the plain one | Draws within 1.05 | A flood's payments in a block |
|---|---|---|---|---|
| None, as now | 5 | 1.02 | 87% | 3,219 |
| One | 4 | 1.08 | 62% | 3,219 |
| Two | 3 | 1.21 | 18% | 3,219 |
| Three | 2 | 1.46 | 0% | 3,000 |
| All, as in version 3 | 0 | 2.45 | 0% | 2,042 |

Only the last row keeps the old bound. The others charge users at every peak, to spare the reserve when a flood, a jump and a reorg come together. So the bug is open, and the daily limit bounds it.

## Tests

In `chain/tests/chain/mined_count.rs`, `a_shallow_reorg_exposes_the_reserve_to_a_jump_by_the_payouts_that_it_undoes_and_no_more` bounds the harm, and its neighbour `…_no_more_than_under_version_3` is expected to fail.
