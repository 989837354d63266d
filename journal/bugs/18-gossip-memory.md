# Bug 18: gossip exhausted a node's memory

## How it showed

One peer's 30 MB of gossip took a node from 30 to 1,725 MiB. Nodes also relayed 2 MB of padding that they had never checked.

## Cause

We bounded our own messages and trusted gossipsub with the rest. It remembers every topic that a PRUNE names for up to an hour, makes some 400 bytes of each empty
message, accepts ids of any length, and passes on a message's unused `key`. Its queue for a peer counts messages and not bytes, and has no bound at all for the PRUNE
with which it answers a GRAFT. Reading it again, we found that it also keeps a record for ever of each message that it asked for and never got, unless peer scoring is on.

## Fix

- A frame must hold exactly one subscription, message or control message, for our topic, with ids of 32 bytes and a backoff of at most 10 s. Any other gets its
  sender banned (`protocols/gossip_frame.rs`). Each id counts against the sender's rate limit.
- The stream on which gossipsub writes never blocks, so its queue stays empty. Frames wait in a backlog of ours, which is charged against the 128 MiB that all peers
  share and drops new frames beyond 4 MiB (`transport/muxer/backlog.rs`). A peer's gossip is not acted on until it has accepted that stream. Charging more for a
  GRAFT would only have slowed the growth.
- An offered id is forgotten after a second (`protocols/gossip_offers.rs`). Turning scoring on would have done that too, but scoring remembers every message for two minutes.
- Short direct messages that wait for a peer, such as statuses, are now charged for as well.

## Cost

A node offers a peer at most 128 ids in a heartbeat, where it was 5,000. A message on a false topic now gets its sender banned. Gossip to a slow peer is dropped when
4 MiB are waiting, and no longer when it is stale. The backlog and the forgetting of offers depend on details of gossipsub, and each has a test that should fail if those change.

## Tests

The tests in `larkspur/tests/node/gossip_frames.rs` attack a real node. With the fix, invented topics, empty messages and huge ids each raised its peak by 23 MiB or less.
Those three tests, `peers_that_keep_grafting_and_read_nothing_stay_within_the_budget` and `a_message_that_was_offered_and_never_came_is_forgotten_and_can_be_asked_for_again` fail with the build before it.
`a_frame_passes_only_in_the_shape_that_our_gossipsub_gives_it` and `gossip_for_a_peer_that_never_reads_is_charged_and_then_dropped_but_other_streams_wait` test the two rules alone.

## Checked independently

The fix held against a reading of the frame check, the backlog and the offers, and its tests on real nodes passed on an overloaded machine. No new attack was run.

## Gossipsub's write buffers

Gossipsub encodes each frame in a buffer that belongs to the stream, grows by doubling and never shrinks. The fix above did not charge for it. We measured a network thread in a process of its own, while 250 admitted peers each asked it for three messages
as long as a full block. The table shows by how many MiB its peak grew.

| Message | The peers | Before | After |
|---|---|---|---|
| 620,000 bytes, the most that any genesis allows | never read | 314 | 181 |
| | read everything | 340 | 182 |
| 310,000 bytes, about the most at the default settings | never read | 313 | 180 |
| | read everything | 198 | 192 |

So the port could exceed the 256 MiB that its tests allow. The buffer cannot be freed from outside gossipsub. The backlog therefore charged its connection twice the longest frame, less 32 KiB of that frame, until the stream ends.
`the_buffer_in_which_gossipsub_encoded_a_long_frame_is_charged_until_its_stream_ends` tests the charge.

### Checked independently

That repair broke in three ways, and all three are fixed. No test had measured this attack, so `a_crowd_that_asks_for_full_blocks_stays_within_the_budget` now does, with 250 peers and messages of 620,000 bytes.

- **One stranger could evict honest peers.** Eviction weighs memory by how long it has been held, and the new charge never ended. A peer that was sent a crowded block yesterday thus outweighed a stranger who had just taken the whole budget.
  The buffer is now a *lasting* charge, whose bytes count as old as the average byte that waits. `a_stranger_who_fills_the_budget_does_not_evict_a_peer_that_was_sent_a_long_frame_yesterday` shows that, and
  `a_crowd_that_fills_the_budget_with_lasting_memory_does_not_evict_a_slow_peer` shows that it gives a crowd no cover.
- **The buffer can be four frames long, and not two.** It is reused only once its spent part is as long as the frame so far, and otherwise doubles again. Peers that went on asking took the peak to 286 MiB. The charge is now four times the longest frame, less 32 KiB of that frame.
- **A node answered peers that it had already evicted.** Gossipsub hears that a connection has closed only after all the frames that came on it. It copied a block for each such question, into a queue that nobody emptied or charged for. Peers that asked three times at once
  took the peak to 363 MiB. A question from a closed connection is now dropped.

With all three fixes the peak grew by 125 to 129 MiB in twelve runs.

An honest peer that was once sent a full block holds 1.1 MB of the budget at the default settings, and 2.4 MB at the largest. A device's 50 or so peers fit in either case, but at the largest only just. If the budget runs out, the subnet that holds most still loses a connection.
So an attacker needs about a hundred different /16 networks, or 55 at the largest settings, to evict such a peer, and fewer if several of them share a network. The peer then connects again with no charge. These figures are calculated, and not measured.

A second check ran that test with three copies on each core, and it failed 5 times in 36. The fault was the node's. A connection with more than a few frames waiting for gossipsub cannot close until its turn has come again. So it kept its memory
after it was evicted, while the node answered all the others. Peers that asked twenty times at once took the peak to 855 MiB in every run, and the test now asks that often. A node now drops a question while evicted connections keep it over its budget.
The peak was then 144 to 157 MiB in 54 such runs, and at most 168 MiB with 200 questions. The cost is that an honest peer's question can be dropped during a flood, as any gossip can. Nobody else has attacked this last rule.
