# What only one node knows of a deposit

## How it showed

A review of known limits counted two of ours as bugs. Another node denies a provisional payment, and an address is lost with the disk of the node that gave it out.

## Cause

A node answers before its watch or sighting has reached anyone else. That lasts until its next offer, and longer if strangers take the free watches.

## What we fixed

[A stolen payment](bug-stolen-payment-shown-at-its-address.md) is no longer shown at its address, [a recorded watch](bug-late-seal-misses-a-payment.md) finds its payments after any outage of seals, and [an announcement](bug-announcement-dropped.md) outlasts a restart.

## Why the rest stays open

A node that has not heard of an address cannot tell its payment from any other on Basalt. So the only cure is for the first node to say nothing until the others know.

We built that for payments: a node showed none until its sighting was sealed. The marked test passed. But a payment no longer showed as `received`, and a theft no longer as stolen, so two tests of those promises failed. In an outage of seals that would last for weeks, and release 0.2.0 documents provisional entries.

We did not build it for addresses. The call would take six minutes, or for ever while strangers take the free watches, and a client that waits for `copied` has the same already. Waiting only for the devices is [the protocol that we removed](deposits-in-the-log.md).

## A second attempt: the other node waits

The first node still answers at once. Instead, a node denies no transaction for 5 s after it has read its block, if that pays a Taproot address outside the vault. It answers `not_ready`, or with the deposit once a peer's offer has come.
No message changed. It costs a client whose payment nobody watches 5 s before it is told to announce it.

`a_node_waits_for_its_peers_before_it_denies_a_payment_that_has_just_been_mined` shows it on real processes.

That is a time limit and no proof. The denial remains for a first node that is cut off, a burst that fills the offers, and an old payment that is announced. An account's list is not held up either, since every new block would then stop all lists.

## Tests

`no_node_denies_a_payment_that_another_has_shown_as_provisional` and `a_payment_is_forwarded_although_its_address_was_lost_before_any_peer_had_the_watch` are expected to fail.
