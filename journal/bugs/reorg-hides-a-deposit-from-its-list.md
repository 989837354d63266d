# A reorg between two pages hid a deposit

An independent test of the API suspected it, as a sibling of [the same bug in the list of requests](reorg-between-pages.md), and our test then showed it.

## Cause

The cursor was a position in Basalt's chain, and a reorg can mine a deposit above it.

## Fix

Within 128 blocks of the tip, the cursor has 15 bits of a hash of its block and of the number of undone credits. If they no longer match, the list starts over.

A node keeps a deposit's rows of every branch, so it could have listed the deposit at its old place. But it could not tell such a reader from one that began after the reorg, who would get the deposit twice. And another node may never have read that branch.

## Cost

Deposits repeat after a reorg, or if the reader waits over 383 blocks between two pages. One reorg in 32,768 goes unnoticed. These cursors broke clients, so we [changed their layout](clients-misread-a-list-of-deposits.md).

## Test

`a_deposit_is_listed_although_a_reorg_mines_it_higher_between_two_pages` was expected to fail, and now passes.
