# Bug 58: a restart dropped an announced payment

## How it showed

A node whose list of addresses was full took an announced payment, and restarted. The payment stayed `received`, and nobody forwarded it.

## Cause

After a restart the books read up to eight blocks again. The node dropped every payment that was not on the chain as far as it had read, and found again only those at watched addresses.

## Fix

A payment that is off the best chain now stays on the list, unannounced, until it is too old to forward. The node also recognizes it by its txid, so it follows one that a reorg moves to another block.

## Cost

A payment that a reorg has removed for good takes room on the list for up to 864 blocks.

## Tests

`an_announced_payment_whose_address_is_not_watched_outlasts_a_restart` in `crates/cosign/tests/custody/forwarding.rs` failed before the fix. The test after it covers the reorg.

## Checked independently

It held, by reading and by running its tests again. Payments that are off the best chain count against the same bound as the others, and are not announced.

A second check saw the test of the reorg fail when a payment is not recognized by its txid.
