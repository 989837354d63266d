# `good_for_seconds` was too long while the chain's time lagged

## How it showed

An independent tester found it on real processes, after a first start long after genesis's `start_ms`, and after a long outage of all producers and Basalt. A payment that was made at 80% of the address's `good_for_seconds` was never forwarded. Its owner could reclaim it a week later.

## Cause

The node counted six epochs from the present. But after an outage the producers [mine on from their tip's time](bug-47-clocks-jump-ahead.md), at double speed, so those epochs pass in half the time.

## Fix

The six epochs count from the slot of the node's tip. That holds even if a miner draws all the tickets of the outage at once.

## Cost

While the chain lags by five days or more, every address is good for 0 seconds, although with honest producers it would last three days. An operator avoids that at a first start by setting `start_ms` to that moment.

## Tests

`an_address_is_good_for_less_time_the_further_the_chain_lags_behind_the_clock`, in `crates/larkspur/tests/product/deposits.rs`, fails without the fix.
