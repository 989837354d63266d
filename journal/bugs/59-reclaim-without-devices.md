# Bug 59: the 24 words could not reclaim while the devices were down

## How it showed

With the devices gone, `wallet reclaim --scan` from a restored wallet waited a minute for a producer's node, and failed with `not_ready`. That is just when deposits are not forwarded.

## Cause

It asked the node for the committees, the account's deposits and the market fee rate, and a node gives none of those without word from the federation.

## Fix

A scan finds the payments on Basalt itself, so it needs only the committees. `GET /committees?even_if_behind=true` lists those that a node knows, whatever its sync state.
An old list can only make the scan miss an address, and the wallet warns of that. The fee rate comes from the Basalt server.

## Cost

The API has one more optional parameter. Some node that has the chain must still run, or else the wallet needs its file of addresses, because an address depends on its committee.

## Tests

`the_words_and_a_producers_node_are_enough_to_reclaim_…` in `product/deposits.rs` failed before the fix. It restarts the producer's node after the devices have gone.

## Checked independently

The code was read, and no fault was found. A node that is behind or lies can only hide addresses, since the wallet derives each one and asks Basalt for the payment.

A second check saw the test fail when the node ignores `even_if_behind`.
