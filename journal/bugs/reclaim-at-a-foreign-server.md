# At another network's server, `wallet reclaim` found nothing to reclaim

## How it showed

An independent test of the Basalt client named a server of another chain, as the default address may be. The wallet said that there was nothing to reclaim, while the node listed 1 BTC.

## Cause

It took a payment that the server does not show for spent, and never compared the server with genesis.

## Fix

`reclaim` and `redeposit` first check that the server has the block that genesis names. With `--without-node` they can do so only if `--genesis` is given.

## Cost

Two more calls.

## Tests

In `product/reclaims.rs`, `a_server_of_another_network_is_refused_and_not_taken_to_show_that_all_is_spent` fails with release 0.2.0's programs, and passes now. The case that first showed it now holds, with and without its trigger.
