# Estimates that were over a fifth too low held a forward for ever

## How it showed

It was the stated cost of [raising a forward that blocks leave out](passed-over-forward.md), and had a test that was expected to fail.

## Cause

A forward was raised to 5/4 of the estimate and no further, so that empty blocks could not use up its deposits' limits.

## Fix

After every 18 blocks that leave it out, it is raised by another quarter, up to four times the estimate and within the deposits' limits.

## A second attempt

Only the first 18 blocks are needed to rule out a run of empty ones. So a forward that already pays 3/2 of the estimate is now raised again after three. With estimates at 30% of the market it arrives within 34 blocks, where the old rule comes to 94.
`a_forward_that_has_stayed_out_for_hours_does_not_wait_as_long_for_each_further_raise` shows it. A forward that pays that much for another reason, such as an eviction, is raised as quickly by empty blocks.

On Bitcoin, a device could count only full blocks. Basalt's market is a number and not other people's transactions, so its blocks are as empty in a dear market as in a cheap one.

## What is left

`a_forward_is_raised_to_the_market_although_every_estimate_is_a_quarter_too_low` wants the second raise within 15 blocks, and `empty_blocks_raise_a_forward_by_no_more_than_a_quarter` forbids it within 15.
In both, a device sees only empty blocks and a forward at 5/4 of its estimate. No rule on that evidence can pass both, so the first is still expected to fail.
The posted price differs between the two, but only because the test skews the estimates after a payout. A lasting error is in the price too.

## Cost

If miners leave a sound forward out for hours, its deposits pay a quarter more for every three.

## Test

`a_forward_that_stays_out_for_hours_is_raised_further` has estimates at 55% of the market. With the raise held at a quarter, it failed because the deposit never arrived.
