# Bug 1: a node trusted a Basalt server that was behind

## How it showed

A machine lost its disk, and with it its Basalt server's. While that server synced again, the node said `ready`, called a paid withdrawal unpaid, and gave out the address of a set
whose keys were safe to forget. A deposit with a memo would have been lost there.

## Cause

The node took its books to be current whenever they ended at its server's tip. It never asked whether that tip was Basalt's.

## Fix

The books are current only if nothing shows the server to be behind. A node neither answers from them nor signs on them otherwise. Two things can show it:

1. The server says so. `getblockchaininfo` reports `initialblockdownload`, or headers more than one block beyond its tip.
2. The sealed block names a buried Basalt height that the server has not buried.

That leaves a server that has stalled a few blocks back, and an emergency, in which the sealed block can be weeks old. So each device also states its Basalt height in the
[roll call](27-just-cut-off.md) that comes before an answer, and its word counts only once the node has read as far. Lying devices cannot silence a node by that, since any eight words will do.

Signing needs no roll call. A signer signs only for a coordinator at its own Basalt tip, so stalled signers can make a transaction only if a whole quorum has stalled at one block.
Nobody can tell that from a Basalt that has stopped, and what they sign is what they could have signed when that block was new.

## Cost

A node whose server lags says `not_ready` until the server has caught up. A call that arrives just after a Basalt block waits until the node has read that block. Each word in a roll call is four bytes longer.

## Tests

`basalt_behind.rs` in `crates/larkspur/tests/node` rebuilds a machine on real processes. `stale_basalt.rs` in `testing/sim/tests/network` holds a simulated server back, at a device and at a follower, with seals and in an emergency.
`a_server_that_says_it_is_still_syncing_confirms_no_tip` covers the server's own word.

## Checked independently

We read the heights in roll calls, and the routes that give out an address, and found no wrong answer. The same gap was open where a device [rejoins](02-empty-disks.md#checked-independently), and is closed in the same way.
