# One device could keep a lone deposit out of every forward

## How it showed

The threat model listed it, and a review of known limits counted it as a bug. It was not shown on real processes.

## Cause

A forward that paid the market gave way only to one with twice its deposits. A device that forwarded two of its own after each block therefore kept out a third for ever.

## Fix

A forward also gives way to one that has all the deposits which a block has passed over, or twice as many of them, and never to one with fewer. Which those are is fixed when a block comes, so late announcements cannot drive a series of replacements.
Coordinators and the devices that judge them now share one function for this, where each had its own copy of the old rule.

We weighed refusing the hostile forward, but honest ones leave deposits out too, in a backlog. A spare connector would only be taken by the same device.

Our first test used payments that nobody had announced, and showed a second fault. A snapshot of the mempool lists only the coins that were asked about, so a device took the honest forward for an empty one, and let anything replace it. It now asks about all the set's waiting deposits.

## Cost

The deposit still waits up to two blocks, and shares the fee for the eviction.

## Tests

`a_device_that_forwards_two_of_its_own_in_every_block_holds_a_lone_deposit_for_two_at_most` fails without the fix.
