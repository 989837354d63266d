# `wallet reclaim --scan` succeeded at a Basalt server that lagged

## How it showed

An independent tester found it on real processes. Two payments lay at an address that no node watched, and the wallet's Basalt server had stopped just before the second. The command reclaimed the first, said nothing of the other 1 BTC, and succeeded.

## Cause

The wallet compared its server's height only with the payments that the node knew.

## Fix

A scan also compares it with the node's Basalt height, which it reads first. If the server is behind, the command still sends what it has found, and then fails and says why.

## Cost

The command must be run again if the node gets a block just before the wallet's server does. With `--without-node` there is nothing to compare with, so the user must know that the server is up to date.

## Tests

`a_scan_does_not_succeed_at_a_basalt_server_that_is_behind_the_node`, in `crates/larkspur/tests/product/reclaims.rs`, fails without the fix. The tester's case now holds.

## Checked independently

Another tester ran the case again on real processes. The command reclaimed the first payment, and then failed and said why.

One attack worked, twice out of two tries. The node used the same lagging server as the wallet, so their heights were equal, although the node's status said that it was behind Basalt.
The command warned that the node was not up to date, reclaimed the first payment, said nothing of the other 1 BTC, and succeeded. With a server that was up to date, it reclaimed both.

A scan now also fails if the node says that it is behind Basalt, and the wallet's server is no further. The tester's case then held.

A third tester ran that case twice on real processes at 765a2c68, and it held. With a server that was up to date, the command reclaimed both payments. Two other attacks worked in both runs, with Basalt at height 2,021 and the node's server at 1,010.

- The wallet's server was at height 1,011, and so one block further than the node, which said that it was behind Basalt. By our reading the same can happen if both use one server that is still catching up.
- Both used the same server, and the node was also cut off from its peers. Its status gives only one reason, which was then the cut.

Each time the command warned that the node was not up to date, reclaimed the first payment, said nothing of the other 1 BTC, and succeeded. That payment stays where it is, and can still be reclaimed.
The node knows from its sealed chain a height that Basalt has reached, but its status does not give that.

A scan now fails whenever the node says that it is behind Basalt, whatever the heights. It still sends the reclaims that it has found. The tester's first case now holds, and the run with an up-to-date server now fails too, since its node is behind. `nor_at_a_node_which_says_that_it_is_behind_basalt` fails without that.

## What stays open

If the node is cut off, or there is none, a lagging server still goes unnoticed. A node that is cut off knows only how far Basalt once was, so its sealed chain would narrow this and not close it. To fail in every such case would make each reclaim fail
[while the devices are down](59-reclaim-without-devices.md), which is when it is needed. The payment stays its owner's, and a later run finds it. We [closed this later](../errors-are-not-absence.md#choices) with `--through`.
