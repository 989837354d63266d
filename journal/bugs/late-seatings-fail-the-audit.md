# Two seatings that came late made the audit fail an honest vault

## How it showed

[An independent reading](../checks/attack-the-fixes-since-0.4.0.md) suspected both, and the simulation showed them. Each needs a seal that stayed hidden, as after a power cut. Every fresh audit then said for good that both layers had signed a false snapshot.

1. The devices seated a set twice. The later twin reached every node after the snapshot with the earlier one had been signed, and before a block committed to it.
2. The network went round a set, and signed a snapshot. That set's seating then came to light.

## Cause

A snapshot lists the seatings that its signers knew. In the first case every node had given the signed one up, so no peer could mend another. In the second the audit expected a seating that nobody had known of.

## Fix

A node keeps the last seating of each set that a twin has replaced, and tries that one too when its offices do not give the signed snapshot.

The audit also takes a snapshot that lacks seatings which the network has gone round. That misleads no new node, which gets them from its peers as the old ones did.

## Cost

The store has one more table. An audit makes each later snapshot twice on a network with one such seating, and eight times with three. It allows for the newest three.

## What stays open

Eleven hostile devices can still have an honest snapshot called false. They must keep a seating back while they seal a whole epoch without it, and then have the network go on from it. A node that withholds a seating that was gone round can do the same, to the audits that ask it. The first cannot be told from a snapshot that leaves out a true change of office. The second would need the audit to call every false snapshot undecided once any election has been passed over, or to fetch the snapshot's own list.
`nor_does_a_seating_that_was_kept_back_for_an_epoch_and_that_the_network_goes_on_from` and `a_node_that_withholds_such_a_seating_gets_no_snapshot_called_false` are expected to fail.

## Tests

`a_later_twin_that_reaches_every_node_just_before_a_snapshot_is_committed_gives_way_again` and `an_audit_passes_a_snapshot_from_before_a_seating_that_the_network_had_gone_round_came_to_light` both failed with `FalseSnapshot` before.
