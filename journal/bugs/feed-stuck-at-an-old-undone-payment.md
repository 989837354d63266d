# A new node's feed stopped at a payment that was undone under release 0.2.0

## How it showed

We noted it with [the rules for whose a deposit was](../whose-deposit.md), and it had a test that was expected to fail.

## Cause

Only the payment's transaction shows whether a sighting names the right customer. That release did not keep it, and Basalt's servers may have dropped the stale block.

## Fix

No proof is left. The forward's signatures committed to the payment's script, but that release stored forwards without their witnesses. What survives is each old node's row, which it read from the transaction.

So a node that has asked its peers for the transaction in vain for 30 s asks the devices for their rows, and believes one when more devices agree than can be hostile. It does that only for a credit of the first rules, since every build that knows the second keeps the transactions.

We weighed believing a sealed sighting that no other contradicts. That needs no message, but 0.2.0 could lose the true sighting, and one miner could then name its own customer number.

## Cost

The peer protocol has two more messages. Five hostile devices and a miner could have a new node name a wrong customer for such a payment, where it used to name none.
The words are not signed, so they cannot be passed on. A follower that never has five devices among its peers still waits, as does any node if fewer than five have the row.

## Tests

`a_new_node_has_a_feed_although_no_server_has_a_payment_that_was_undone_under_release_0_2_0` now also carries the devices' words, true and false, since its bench has no replicas.
`a_new_node_learns_from_the_devices_whose_an_undone_payment_was_if_nobody_has_its_transaction` plays the messages in the simulation. When we kept the node from asking the devices, it failed at its last wait, for the entry.
