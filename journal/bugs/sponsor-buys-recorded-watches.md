# A sponsor bought watches that blocks already recorded

An independent test of the API found it in release 0.4.0. Clients asked for 180 addresses at once, and free watches covered them all within 17 blocks. The sponsor then bought 79 of them again, and used up its day's budget.

## Cause

It buys once the block by which a free watch was due is sealed, which is twelve blocks later. It then looked only at sealed watches, and so missed every free one in those twelve blocks.

## Fix

A purchase is put off while the best chain records a watch of the address. A reorg that undoes the watch brings the purchase back at the next look.

## Test

`a_sponsor_buys_no_watch_that_an_unsealed_block_records` in `product/customers.rs`.
