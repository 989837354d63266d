# Bug: a member on a slow link never caught up

## How it showed

An independent test of the peers brought a member back over 1 Mbit/s, with 3 MB to fetch from 15 devices. After 122 s it had received 15 MB and had no seal, and it had dropped honest peers as silent 58 times.

## Cause

The node asked one more peer for the same batch every 400 ms, so 15 copies shared the link. Keep-alives waited behind the copies, and the connections were closed while bytes still arrived. An answer was also thrown away once its peer had been asked again.

## Fix

Any byte on either stream is a sign of life, and a late answer counts. While a node is not caught up, the wait before it asks one more peer triples with each unanswered request, and is at least twice what the last full batch took. A node that is far behind no longer asks each peer to fill in a compact block.

Our first try doubled the wait, and measured only batches that raised the tip. It passed the unit tests and failed on real processes: the member mines a fork of its own while it waits, so a batch of a few large blocks does not raise its tip. The log showed seven copies of the first batch, and no longer wait afterwards. Any full batch with new data is now measured.

We rejected a fixed bound of two requests, since two silent peers would then hold up every download.

## Cost

While a node catches up, three hung peers in a row cost it 5.2 s instead of 1.2 s, and each further one up to 15 s. After a slow batch, one can cost up to a minute. Strangers cannot delay a request to a device or a listed peer in this way, and a ready node asks as quickly as before. A ready node still asks every peer that shows it a compact block which it cannot rebuild.

## Tests

They are in `replica/tests/slow_link.rs`, with `a_batch_that_is_slow_to_come_is_not_asked_of_most_peers_at_once` and `a_peer_is_silent_only_once_its_long_message_has_stopped_arriving`. In the tester's case the member was ready after 72 s and 9.0 MB, and dropped no peer.

While we checked the new rule for silence, we found that two tests of dead links never reached it. Their request for blocks had an old layout, so the node banned the peer instead. They now send a sound one.
