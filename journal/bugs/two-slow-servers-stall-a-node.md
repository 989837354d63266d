# With two slow servers, a node never finished a block

## How it showed

In an independent test of the connector, a node read a block of 1 MB in 4 s from one server behind 2 Mbit/s. With two such servers it moved 30 times in 90 s, and never read it.

## Cause

The download filled the link, so the survey of that server came late and called it slow. The move to the other server cancelled the download, and there the same happened.

## Fix

A move cancels nothing. The new server is asked as well, and the first block to arrive counts. To wait for the old download instead would have let a server that trickles bytes hold the node for two minutes. A server that the node has left gives only the block, and the other says where the chain ends.

A server that sends 64 kB while a survey waits is no longer called slow. Downloads that were read ahead now end when their run is dropped, where they used to go on filling the link.

## Cost

A block can be downloaded twice. A node stays with a first server that delivers 256 kbit/s, although its second is quicker.

## Test

`a_download_goes_on_although_the_node_moves_to_another_server_meanwhile` in `basalt-client`. The 64 kB have no test of their own, since it would depend on timing.
