# Bug 51: after 17 replacements of a key, its rig lost every ticket

## How it showed

A rig still pointed at a key that had been replaced 17 times in a row. Its node won tickets, built no block, and did not fall back on another of its keys.

## Cause

A block follows at most 16 replacements to find its producer. The miner asked only whether the key had ever been advertised.

## Fix

`Chain::can_produce_for` asks the question that the block's rule asks, so the miner falls back on another key of its node.

## Cost

None.

## Tests

`a_node_that_says_it_can_produce_for_a_key_can_however_often_that_key_was_replaced` in `crates/chain/tests/chain/elections.rs`.

## Checked independently

Both callers of `can_produce_for` were read, and no fault was found. A node that holds no usable key at all still makes no block.
