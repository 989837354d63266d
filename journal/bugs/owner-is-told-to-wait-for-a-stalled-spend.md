# An owner was told to wait for a spend that no block would mine

An independent test left a forward of 901 deposits in the mempool while the market rose beyond their limit. A week later one owner tried to reclaim 200,000 sat, which had to outbid that forward's 293,072. The node said "Wait", and the wallet said to try again after the next block.

## Cause

Both took any spender in the mempool for one that is about to be mined.

## Fix

Both ask whether the spender pays the market. If it does not, they name the fee that replaces it.

## What stays open

This mends only the advice. Nothing withdraws such a forward, so a payment that is smaller than the forward's fee cannot be reclaimed until the market falls, and is then credited.

## Test

`an_owner_is_told_the_fee_that_replaces_a_spend_which_the_market_has_left_behind`.
