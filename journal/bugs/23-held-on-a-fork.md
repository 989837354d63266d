# Bug 23: a miner's twins held a node on a fork if no signer was its peer

## How it showed

With three tickets in a row, a miner showed the network three blocks that fill a batch, and one node their twins. Each time that node fetched the three from an honest peer, the miner sent another twin,
which evicted them before the next batch. After a minute the node had not moved.

## Cause

A node keeps only a few blocks of each ticket. A half-finished download was exempt only if it came from a signer in office, because each exemption costs room and peer identities are free. Most nodes have no signer among their peers.

## Fix

All other peers now queue for eight protected places (`replica/src/sync/protection.rs`). A peer joins at the back with a full batch. Once it has a place, it keeps it only while it stays connected, and each batch is full of unsealed blocks,
begins above the end of its last, and comes within 40 s plus a turn for each peer. No branch is endless, so an honest peer reaches the front, and then stays until its download is done.

We did not simply protect every peer of a node that has few. An attacker chooses how many peers a node has, and could switch that rule off by connecting.

## Cost

A node can hold eight more blocks of each ticket. A crowd of hostile peers that got into the queue first can still delay the download: by about a minute if they fall silent, and longer if they feed the node a long unsealed branch slowly. Each eight of them can take one timeout for every full batch on that branch.

## Tests

`a_miner_cannot_keep_a_node_on_a_fork_when_its_honest_peer_is_no_signer` and `nor_can_it_with_a_crowd_of_peers_that_take_every_protected_place`, in `crates/replica/src/replica/tests.rs`.

## Checked independently

The first version of the fix was broken in four ways, and each has a test beside those two that failed on it.

- Eight peers could keep the places by sending one old block with 32 copies of a seal, or batches that overlapped in all but one block. Either lasted for as many timeouts as the whole chain has blocks, and cost no ticket.
  A batch now counts only if it is full of unsealed blocks that the peer's last batch did not reach (`nor_with_peers_that_fill_…`, `nor_with_peers_whose_batches_overlap_…`).
- A peer that connected again kept its place and lost its cursor, so it could send one batch for ever. It now loses its place (`nor_with_peers_that_connect_again_…`).
- The miner could evict the honest peer's branch and let that peer into a place while its last, short batch was on its way. That batch then sent it to the back of the queue. It now keeps its place (`nor_by_giving_the_honest_peer_a_place_…`).

A second check read these changes, and found no way to keep a place without using up unsealed blocks. It added no test.
