# `good_for_seconds` was too long while the chain's time lagged

## How it showed

An independent tester found it on real processes, after a first start long after genesis's `start_ms`, and after a long outage of all producers and Basalt. A payment that was made at 80% of the address's `good_for_seconds` was never forwarded. Its owner could reclaim it a week later.

## Cause

The node counted six epochs from the present. But after an outage the producers [mine on from their tip's time](47-clocks-jump-ahead.md), at double speed, so those epochs pass in half the time.

## Fix

The six epochs count from the slot of the node's tip. That holds even if a miner draws all the tickets of the outage at once.

## Cost

While the chain lags by five days or more, every address is good for 0 seconds, although with honest producers it would last three days. An operator avoids that at a first start by setting `start_ms` to that moment.

## Tests

`an_address_is_good_for_less_time_the_further_the_chain_lags_behind_the_clock`, in `crates/larkspur/tests/product/deposits.rs`, fails without the fix.

## Checked independently

The first case now passes on real processes, with a figure of 0. With a start that was 100 s late the figure was 254 s in place of 288 s, and a payment at 97% of it was credited.
In another run all nodes and Basalt were off for four epochs, and two nodes were asked for an address every second. Every figure that they gave while the chain caught up held.

The check found two other ways in which the figure was too long. Neither needs a lag.

- **Seals have stalled.** Two of four devices were off for two epochs, and an address was fetched just before they returned. The election that had waited then took office at once, and the next a moment later, but the figure allowed for only one of them.
  In one run the payments at 85%, 90% and 95% of the figure were never forwarded, and in a second the one at 95%. All were credited in a run without the stall, and in one where the baton skipped the first of those sets.
- **Blocks come quickly by chance.** The figure was the mean length of six epochs, with no margin. With epochs of 80 blocks, one of twelve sets stopped forwarding 3 s before its 144 s were up. With epochs of 2,880 blocks, the standard deviation is about an hour.

Both are [fixed](address-good-while-seals-stall.md).
