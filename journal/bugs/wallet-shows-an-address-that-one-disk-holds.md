# The wallet showed an address that one disk could lose

It was a known limit, and an independent test showed it on real processes. `wallet deposit` showed an address, its node lost its disk, and a payment to it was still unknown 25 blocks later.

## Cause

Until a watch is sealed, one node alone knows the address. The wallet said so in a note, and reminded the node only when it was run again.

## Fix

`wallet deposit` shows a new address only once its watch is sealed, and `redeposit` waits for that too. If seals have stopped, or the node has no room, `deposit` fails and names `--at-once`, which shows the address as before. The faucet needs no wait, since the wallet follows that payment itself.

The API still answers at once with `copied` false. Its guide has always said to wait for that field, and answering `not_ready` would stop the clients that announce their payments.

## Cost

The first `wallet deposit` for each address takes about six minutes.

## Tests

`the_wallet_shows_no_address_that_its_node_could_still_lose`. `an_address_is_good_for_no_time_once_seals_have_stopped_for_an_hour` covers the refusal.
