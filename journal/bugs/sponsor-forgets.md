# A sponsor forgot its addresses at a restart

## How it showed

An independent test of deposits crowded out the free watches, got an address, and restarted the node. Sixty blocks later the sponsor had spent nothing, and the address was not copied.

## Cause

The route that gives out addresses told the sponsor of each, and the sponsor kept them only in memory. It also dropped one whose purchase failed once, or that found its list full.

## Fix

The node already stores the addresses that no sealed watch covers, to offer them as free watches. The sponsor reads that list, a page at a time, and the route tells it nothing.

It leaves out what release 0.1.0 watched and the sets that no longer forward, and buys nothing while the node is behind. It no longer buys an address again while its first purchase is only waiting for room in a block.

## Cost

It notices an address up to one block later. After a flood, the addresses that one day's budget did not cover are bought from the next day's, unless free watches have reached them.

## Test

`a_sponsor_buys_watches_for_the_addresses_that_it_gave_out_before_a_restart`, on real processes.
