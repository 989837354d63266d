# Proofs of balances

## The problem

A node that lied made `wallet balance --genesis` print seven times the truth. The first fix only refused the flag. Since then, both layers sign a snapshot of all accounts once an epoch, in Merkle trees of sorted rows.

## What vouches for the snapshot

| Option | Verdict |
|---|---|
| The signatures that the block carries. | They are 2 kB. But the checker must know who was in office, and a line of signatures from genesis can be forged with old keys. |
| **A mined payout, by the walk of the baton.** | Chosen. It is how a receipt and a joiner work, and `audit/src/mined.rs` is now that one check for both files. |

The payout is the newest that is buried. A receipt's owner can wait for six confirmations, but on a busy network the newest payout always has one, and a reorg would void the file.

A joiner also requires the snapshot's Basalt block to be on its chain, since the books depend on that. A balance after a sealed block does not, so a proof leaves it out.

## The form of the rows

The snapshot was designed for one piece and a path of about twenty digests. We send the whole manifest and the digests of all a chunk's pieces instead, which is 27 kB with ten million accounts, and about 300 kB once five years of references are in the manifest.
Basalt's headers in the same file take 9 MB a year. In return there are no paths: the checker calls the functions that made the root, and the count of digests fixes the tree's shape. A test forges a shorter list with the same root, which would otherwise hide a piece and so prove an account absent.

A node bisects the chunks on its shelf by their first keys, with no index and no hashing, and then checks its own proof. A damaged chunk can mislead the search, and that check turns it into an error instead of an absence.
With ten million accounts in 306 chunks, making and checking the rows' proof took 6 ms of CPU, as the mean of 100 accounts and 100 absent keys (`crates/custody/examples/snapshot.rs`, a debug build with the files in the page cache).

## Where the walk comes from

A receipt reads about two Basalt blocks for each epoch from the user's own server, which must then be unpruned. For a command as common as `balance` that would be 3,600 blocks after five years.
Every node already keeps the steps for joiners, and a joined node has them too. `/v1/vault/walk` serves them. The wallet checks each against its own headers, drops the rest at the first that fails, and reads its own server from there. So false steps cost only time.

## What `balance --genesis` does

| The node gives | The wallet |
|---|---|
| A true proof | Shows both figures, marks the node's as its word alone, and warns if that is higher. |
| A false proof | Fails, and shows no figure. |
| No proof, or the user's server is down or behind | Shows the node's figure, and warns that nothing is proved. A network under older rules has no snapshot, and `LARKSPUR_GENESIS` may be set for all commands. |

## Left open

- A node can offer an older snapshot than the newest. The wallet shows its date, and cannot tell that a newer one exists without every later header and body.
- What has happened since the snapshot stays the node's word. A tree in each block would prove that, [at a price](snapshots.md) that we refused.
- Each run reads all of Basalt's headers and all the steps again. The checkpoint in `wallet.key.walk` could save that for `balance`, though not for a file. We did not time it on a long history.
