# On a slow link a joining node rested every peer

## How it showed

We found it by reading, while we worked on [joins over a lossy link](../joining-over-a-lossy-link.md). It was not reproduced on real processes, since our aged states have no long walk and few old blocks.

## Cause

A peer whose page of the walk or of old blocks took over 1.5 s was passed over for a while, and that rest doubled up to a minute. A page has 500 kB, which takes 3 s over a connection of 1.3 Mbit/s.
When the node's own link is the slow one, every peer is therefore soon resting. Four peers would send four pages a minute, and five years' walk of 160 pages would take an estimated 40 minutes in place of 9.

## Fix

A page is slow only if it also took three times as long as the quickest long page from any peer.

## Cost

A peer that is slow on purpose is not rested until another has sent a long page. The peers take turns, so that is within one round.

## Test

`a_page_is_slow_only_if_another_peer_has_shown_that_the_link_is_quicker`, in `join/src/sources.rs`.
