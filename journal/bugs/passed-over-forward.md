# A forward that paid every estimate, and not the market, was never raised

## How it showed

Seed 48 of the simulation ended with a coin at an old address, once a change to forwards had shifted its timing. A forward paid 5.997 sat/vB, and over sixty blocks left it out. Its set retired with its deposits unforwarded, and it held the connector against the sweep.

## Cause

A coordinator took any forward that paid its own estimate for one that would be mined, and the devices' estimates were a little low. Payouts count the blocks that they miss, and forwards did not.

## Fix

Once three blocks have left a forward out, it must pay 5/4 of the estimate to count as on its way, and its replacement bids that. The bound keeps empty blocks from eating the deposits' limits.

Our first fix only allowed the replacement. That passed the seed, but each step added 0.1 sat/vB, so with estimates a tenth too low the new test failed.

## Cost

After three empty blocks, deposits pay a quarter more. Estimates that are over a fifth too low still [hold a forward for hours](low-estimates-hold-a-forward.md).

## Tests

`a_forward_that_blocks_leave_out_is_raised_although_it_pays_every_estimate` and `empty_blocks_raise_a_forward_by_no_more_than_a_quarter` both failed with the first fix. Seed 48 passes.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
