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

## Cost

A node whose server lags says `not_ready` until the server has caught up.

## Tests

`basalt_behind.rs` in `crates/larkspur/tests/node` rebuilds a machine on real processes. `stale_basalt.rs` in `testing/sim/tests/network` holds a simulated server back.
`a_server_that_says_it_is_still_syncing_confirms_no_tip` covers the server's own word.
