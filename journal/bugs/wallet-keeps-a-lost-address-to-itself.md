# The wallet did not tell nodes of an address that they had lost

We knew that a node can lose an address with its disk [before the watch is sealed](../deposits-in-the-log.md#what-stays-open). The wallet had the address in its own file, but `deposits` said that there was no deposit, and `--wait` never ended. The owner had to announce the txid.

## Fix

`deposits` asks its node again for the 20 newest addresses in that file, and a wait repeats this until each is `copied`. Nodes look back a week once a watch is sealed, so they find the payment with no txid.

We did not make `deposit` withhold the address until it is copied. That takes six minutes, and has no end while strangers take the free watches.

## Cost

Up to 21 more calls for each `deposits`. The owner still has to run it within a week, on the machine that showed the address.

## Test

`a_payment_to_an_address_that_only_the_wallet_remembers_is_credited_once_it_looks_for_deposits`.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
