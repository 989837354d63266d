# Slow keys finished a payout that a block had made void

It was one cause of a known issue, which [a trace of the simulation](hacked-node-poses-as-a-device.md#two-stories-that-had-passed-by-luck) had found.

## Cause

A payout of 720 inputs takes a hardware key 72 s. If Basalt mined its small rival meanwhile, the key still finished it before it began the next.

## Fix

Between two operations, a slow key drops every job whose baton, fee output or connector is spent. It costs nothing, unless a reorg brings that coin back, and then the coordinator asks again.

In the two draws of five that staged this, the large payout's wait fell from 147 s to 111 and 86 s.

## What is left

The two expected failures stay, for two reasons.

- The signatures that were made before the block are lost, since each commits to the baton. So the wait can still reach twice 72 s.
- The longest waits, of up to 370 s in ten draws, came before the large payout. They are those of withdrawals that wait to join a small pending payout. Under version 4, three draws of ten minutes with small payouts alone had longest waits of 125, 0.4 and 105 s, and none of those three missed a block. The story hurries through 56 seals at its start, and we take these waits for replacements that have reached the top of the band. We did not trace that.

## Test

`the_keys_do_not_finish_a_large_payout_that_a_block_has_made_void` in `sim/tests/network/slow_devices.rs`
