# Bug 19: a dropped connection stayed open while the other end did not read

## How it showed

When the packets of a member's connections began to vanish, as they do when a NAT forgets them, it got two of its six peers back, and only after 948 s. A stranger who
stopped reading held 731 sockets that no limit counted. The lab's partitions close sockets, so they never showed it.

## Cause

After ten seconds of silence a node gave the peer up and asked libp2p to close the connection. Yamux closes gracefully: it first writes all that is queued, for as long as
TCP keeps trying. A node allows one connection to a peer, so until then that peer could not come back.

## Fix

To close a connection, the multiplexer now sends what the socket takes at once and drops the rest (`transport/muxer.rs`).

Evicting the connection through the limiter would also have worked, but the limiter found a connection by its address, and so could pick a newer dial to the same address.
That lookup could already charge one connection's memory to another. It now goes by address and identity.

## Cost

The last messages to a peer that is dropped can be lost, as they could in a crash.

## Tests

`a_peer_whose_link_died_in_mid_download_can_connect_again` and `peers_that_were_dropped_and_never_read_again_hold_no_sockets` run real nodes, and both fail with the build
before the fix. `a_connection_closes_at_once_though_the_peer_reads_nothing` and `a_newer_dial_to_the_same_address_is_not_mistaken_for_a_peers_connection` are unit tests.

We also dropped a member's packets again with a firewall, in a network namespace. It said `cut_off` after 4 s, and was `ready` with all six peers after 11 s.

The lab now has a [silent cut](../../docs/scenarios.md) too. The nodes make it in their own sockets, so that it needs no privileges. `scenarios/silent-cuts.json` kept every promise in its first run, and the device that
was cut off first was ready again 9 s after the heal. Most of that is the timeout of the dials that were hanging. `a_peer_comes_back_after_a_silent_cut` tests the fault on two network threads.

## Checked independently

The fix held against a reading of the multiplexer and the limiter, and both tests on real nodes passed on an overloaded machine. The firewall was not tried again.
