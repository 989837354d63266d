# Far fewer than four million expired addresses stayed watched

## How it showed

An independent test of deposits found it on real processes. Two expired epochs had 2.2 million watched addresses each. A payment to the 2,200,001st newest was unknown to every node.

## Cause

A node dropped the whole oldest epoch as soon as all expired ones together held over four million.

## Fix

It drops an epoch only if the newer ones hold four million without it.

## Cost

A node may keep one more epoch, at 8 bytes of memory for each address.

## Mending a store of 0.2.0

The last epoch that 0.2.0 dropped had four million addresses together with the newer ones, so no earlier epoch can be needed. After the migration a node takes that epoch's watches from the sealed blocks again, and derives them.
Like a new node, it then finds the last week's payments to them. An older payment still needs a scan.

## Tests

`an_epoch_is_given_up_only_if_the_newer_ones_hold_four_million_addresses` is in `crates/cosign/src/deposits/watches.rs`. It tests a function that the fix added, so we did not run it on the earlier code.

The first case now passes on real processes.

`the_upgrade_watches_again_the_last_epoch_that_release_0_2_0_had_dropped` failed without the mending. It strips a new store, and we did not run the old release for it.
