# Over a lossy link, a node joined and never got its old blocks

## How it showed

An independent test of the operator's tools joined over a link with a round trip of 200 ms and 2% loss. The snapshot came in 15 s. The node then fetched and threw away 20 MB of old blocks in three minutes, and never passed `/readyz`.

## Cause

A page of 500 kB had five seconds, and a late answer was dropped. We had just stopped [resting slow peers](slow-link-rests-every-peer.md) by comparing them with each other, and had left the deadline fixed. Pages of the walk, proofs of up to 2 MB and manifests had the same five seconds.

## Options

| Option | Why not, or why |
|---|---|
| Give every page a chunk's 30 s | Two silent peers would then take nearly all of a node's time, where that took twelve. |
| Double each peer's own time when it is late | The same, after a few turns. |
| Take the least of the peers' times | A peer that prunes answers at once, and would hold everyone to five seconds. |
| Ask for shorter pages | Release 0.4.0 chooses the length. |
| One time for the node, which doubles at each late page until a long one has come | We built this first. In a small network no page is long, so liars in a row got up to a minute each, and `one_honest_peer_is_enough_whatever_the_others_say` failed. |
| The same, but it doubles only after a whole round without a page | Chosen. |

## Fix

A page gets three times as long as the quickest long one so far, between 5 s and a minute. The time doubles if that page's sender is late, or if any peer is late a second time with no useful answer in between. Every peer has had its turn by then, so the link is to blame.

That was not true of old blocks at first. Their turn was an index into a line that changed with each failure, so a silent peer could be asked twice before an honest one, and `a_node_that_has_joined_serves_the_next` failed. They now follow the line too.

## A second find

The same test then joined in an emergency over a clean link of 6 Mbit/s. Three peers each sent a proof of 2 MB at once, and all came late. The fix above did not cover that, since each new round begins with a quick page of the walk, which set the time back. Proofs now have a time of their own.

## Cost

A slow link still loses five seconds to each peer before its first page comes.

## Tests

`proofs_that_share_a_narrow_link_get_more_time_although_the_walk_before_each_is_quick`, `pages_come_over_a_link_that_is_slow_or_has_become_so`, and `silent_peers_get_no_more_time_while_another_sends_pages_in_its_turn` for the bound that must stay.
