# A forward waited for itself to move the one behind it

Seed 198 of the simulation found it. No release has it.

## How it showed

A reorg put two forwards back into the mempool, one behind the other, and the market rose. Their 15 deposits could pay for a replacement, and none was proposed for two minutes.

## Cause

[The fix for such chains](../chained-forwards.md) puts a batch off while any batch that can be made would evict the later forward. Here one batch held the deposits of both, so it was put off for its own sake, on every pass.

## Fix

A batch that evicts the later forward itself, and can be made, goes ahead.

## Test

Seed 198, which CI plays, failed before and passes now. No smaller test stages it, so a new draw could leave it without one.
