# `wallet reclaim` succeeded although it left payments behind

## How it showed

An independent tester found three cases on real processes or by reading, all against promise 44, and one needless failure.

1. At a node with an empty disk, `reclaim --scan` took back a payment of epoch 0, did not mention 1 BTC of epoch 1, and succeeded.
2. It left out a payment that the node knew, if the wallet's Basalt server had not reached its block.
3. It called 400 and 600 sat "too small ever to pay for its reclaim", although both could be reclaimed.
4. `--scan` failed if the node would not list the account's deposits.

## Cause

1. It took the node's signer sets to be all of them, and ignored the addresses that the wallet had noted.
2. It took every output that Basalt did not show to be spent.
3. It took 1 sat/vB for the least rate that Basalt relays, which is 0.1, and used the dust limit of the recipient in hand.
4. It asked for the list as it does without a scan, which needs it only for unusual fee limits.

## Fix

1. A scan also covers the sets of the noted addresses. At a node that is behind, the command sends what it finds, and then fails if the vault has moved to an address of any other set. It also fails there if the scan starts after genesis, since it could then miss that move.
2. A payment above the server's height counts as left behind.
3. Every payment that can pay the chosen rate is reclaimed, and `--fee-rate` goes down to 0.1. What counts as dust no longer depends on the recipient, and the message says how to take dust back.
4. A scan warns and goes on without the list.

## Cost

Dust that is left still does not fail the command. If only 0.1 sat/vB counted, no Taproot output that Basalt relays would be dust, and a stranger's 330 sat would fail nearly every run.

Nothing on Basalt shows a set that is in office but has yet to get the baton. If the node is behind and the wallet has noted none of that set's addresses, the owner gets only the warning that the node is not up to date.

## Tests

Each case has a test in `crates/larkspur/tests/product/reclaims.rs` that fails without the fix. The tester's cases of the empty disk and the small payments now hold.

## Checked independently

A tester ran the cases of the empty disk and the small payments again on real processes. Then every device was killed, after handovers, forwards and payouts. A restored wallet's scan took back the payments of three sets,
and did not fail for a set that it lacked. It could be run again, and `--fee-rate 0.1` took back the dust. Cases 2 and 4 were only read.
