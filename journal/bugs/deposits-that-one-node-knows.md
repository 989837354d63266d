# What only one node knows of a deposit

## How it showed

A review of known limits counted two of ours as bugs. Another node denies a provisional payment, and an address is lost with the disk of the node that gave it out.

## Cause

A node answers before its watch or sighting has reached anyone else. That lasts until its next offer, and longer if strangers take the free watches.

## What we fixed

[A stolen payment](stolen-payment-shown-at-its-address.md) is no longer shown at its address, [a recorded watch](late-seal-misses-a-payment.md) finds its payments after any outage of seals, and [an announcement](announcement-dropped.md) outlasts a restart.

## Why the rest stays open

A node that has not heard of an address cannot tell its payment from any other on Basalt. So the only cure is for the first node to say nothing until the others know.

We built that for payments: a node showed none until its sighting was sealed. The marked test passed. But a payment no longer showed as `received`, and a theft no longer as stolen, so two tests of those promises failed. In an outage of seals that would last for weeks, and release 0.2.0 documents provisional entries.

We did not build it for addresses. The call would take six minutes, or for ever while strangers take the free watches, and a client that waits for `copied` has the same already. Waiting only for the devices is [the protocol that we removed](../deposits-in-the-log.md).

## A second attempt: the other node waits

The first node still answers at once. Instead, a node denies no transaction for 5 s after it has read its block, if that pays a Taproot address outside the vault. It answers `not_ready`, or with the deposit once a peer's offer has come.
No message changed. It costs a client whose payment nobody watches 5 s before it is told to announce it.

`a_node_waits_for_its_peers_before_it_denies_a_payment_that_has_just_been_mined` shows it on real processes.

That is a time limit and no proof. The denial remains for a first node that is cut off, a burst that fills the offers, and an old payment that is announced. An account's list is not held up either, since every new block would then stop all lists.

## A second attempt: a peer keeps the watch

A call for an address, and an announcement, now wait until a peer has stored the watch. The node sends it to two, devices and listed peers first, and to two more after each half second. A separate signer passes its own node's watches on before it answers.

This is far less than the protocol that we removed. A keeper derives nothing, watches nothing and answers no client differently. It only offers the watch, in the room that others leave, and every node looks back once that is sealed.
Having keepers watch too would have cost each a derivation, and let strangers' addresses take the turns of its own.

Each such call takes one more round trip, and answers `not_ready` if no peer confirms within 8 s. The protocol has two more messages, and the store one more table of at most 200,000 rows.
Keepers do not sync first, since any stranger could then hold up a device's votes.

An address is still lost if its node loses its disk and both keepers lose or drop their copies too. A flood of 100,000 newer watches can cause the latter, but a stranger's cannot touch what devices and listed peers have sent.

## Tests

`no_node_denies_a_payment_that_another_has_shown_as_provisional` is still expected to fail.

The marked test for addresses ran on nodes that have no peers. `a_payment_is_found_although_the_node_that_gave_out_its_address_lost_its_disk_at_once` replaces it on real processes, and failed before the fix.
`addresses_that_a_peer_keeps_are_sealed_although_their_node_loses_its_disk_at_once` does the same in the simulation, far from any device. It fails if peers keep nothing.

## Attacked independently

An attack on real processes lost addresses in two ways.

- **A keeper answered while the watch was only in its process,** so a kill lost it. It now hands the rows to the operating system first. The test on real processes now kills every node. It fails without that write.
- **The gauge that allows a wipe left out kept watches.** After the first node's loss, wiping the devices in turn lost 94% of its addresses. The gauge now counts them, so a peer that keeps sending watches can keep it above 0. `the_watches_that_a_node_keeps_for_peers_count_as_unsealed` fails without that.
