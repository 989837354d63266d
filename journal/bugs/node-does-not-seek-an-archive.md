# A node that needed old blocks did not look for a peer that had them

## How it showed

In an independent test of the known issues, one node of 22 kept all blocks. Two of three new nodes were still unready after 45 s, since peers changed only every two minutes.

## Fix

A node that has waited five seconds for an old block swaps two of its peers each second, and ever more rarely while that brings nothing. That goes for a node that has joined, and for one whose peers have all pruned what it needs to catch up. A separate signer asks its node to do so, by a new frame.

Archives could advertise themselves instead. That needs a new field in the exchange of addresses, and anyone could set it to draw new nodes to itself.

## Cost

Both programs of a machine must be of this release. While it searches, a node gives strangers more draws for its outbound places, though never for its listed peers or the devices' hosts.

## Tests

`node/src/archive_search.rs`, and `a_node_that_asks_for_swaps_soon_meets_most_others_and_keeps_no_more_peers` in `p2p`.
