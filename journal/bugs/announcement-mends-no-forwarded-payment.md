# A deposit whose customer was lost stayed provisional, although it was announced

## How it showed

An independent attack on [the new rules](../whose-deposit.md) found it on real processes. Release 0.2.0 had lost some customers, and called those deposits final. The upgrade made them provisional, and the changelog said to announce them. Once the payment was over 1,008 blocks old, that succeeded and mended nothing.

## Cause

An announcement took on only unspent outputs. It also had the address watched, and that finds payments of the last week alone. We wrote the step without trying it.

## Fix

For an output that is forwarded and lacks its address, an announcement starts a trace. The addresses that it can mean are the leads. The node finds the payment by its txid, checks them, and offers the sighting.

## Cost

One announcement traces up to 16 outputs, each against up to 16 signer sets. A node may have to derive those sets once.

## Tests

`a_client_can_name_the_customer_of_an_old_forwarded_payment_that_every_node_has_forgotten` is in `crates/cosign/tests/custody/attribution.rs`. It calls a function that the fix added, so it cannot run on the earlier code. It fails if that function traces nothing.

The first case now passes on real processes.
