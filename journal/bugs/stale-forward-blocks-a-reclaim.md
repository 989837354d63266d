# A stale forward kept its deposits from being reclaimed

It was a known issue, which a test of aged deposits had shown.

## How it showed

A forward of 300 small payments paid 98,000 sat at 5 sat/vB, and the market rose to 60. Their limits did not cover that, so it stayed in the mempool. To reclaim one payment of 50,000 sat, its owner had to outbid the whole fee.

## Options

| Option | Why it lost or won |
|---|---|
| Split the forward | Each replacement must pay the whole fee again, so fewer deposits would pay more than their limits. |
| The reserve evicts it, by a sweep of the connector | It works without any other deposit. But fee outputs would have to grow to the price of a full forward, also at addresses whose signers are gone, and hostile devices could burn them. Not built. |
| **A later forward takes its connector** | Chosen. In the dearer market, 40 later deposits pay more than those 300 did, so the eviction costs nobody anything. |

## Fix

Once a stale forward is six blocks old and its deposits cannot follow the market, newcomers go by its connector if their fee is then the same as by a free one. Signers needed no change, so it works beside release 0.4.0.

**Cost.** The evicted deposits need a new forward when the market falls. A short dip, which the estimates miss, would have mined the old one. That is why it is left alone for six blocks. If the market stays high for six days, or their signers leave, they can only be reclaimed.

## What is left

The set must get later deposits whose forward pays as much. A full forward needs a tenth as many in a market that is ten times as dear. Without them the payment still cannot be reclaimed, and `a_payment_can_be_reclaimed_although_the_market_has_left_its_forward_behind` is expected to fail.

## Test

`later_deposits_evict_such_a_forward_if_that_costs_them_nothing_and_its_payments_can_then_be_reclaimed` in `custody/aged_deposits.rs`
