# Far fewer than four million expired addresses stayed watched

## How it showed

An independent test of deposits found it on real processes. Two expired epochs had 2.2 million watched addresses each. A payment to the 2,200,001st newest was unknown to every node.

## Cause

A node dropped the whole oldest epoch as soon as all expired ones together held over four million.

## Fix

It drops an epoch only if the newer ones hold four million without it.

## Cost

A node may keep one more epoch, at 8 bytes of memory for each address. The upgrade does not bring back an epoch that 0.2.0 has dropped. A scan still finds payments to it, and so does a node with a new disk.

## Tests

`an_epoch_is_given_up_only_if_the_newer_ones_hold_four_million_addresses` is in `crates/cosign/src/deposits/watches.rs`. It tests a function that the fix added, so we did not run it on the earlier code.

The first case now passes on real processes.
