# Bug: a node followed a server that it knew to be another network's

## How it showed

An independent test of the Basalt client listed such a server first, and started the node five seconds before the right one. The node dropped its books, halted, and never moved.

## Cause

With no fit server, the node used the first. It then took that server's tip as its newest, which barred every shorter chain.

## Fix

A server that is one of several must show the block that genesis names before it gives a block, and gets no other call while it is known to be foreign. A node with one server still raises the alarm of its books.

## A node's only server

An independent test of the operator's tools later showed what that exception cost. The books took the foreign chain for a reorg, and stepped back 24 blocks before they raised `wrong_basalt`. They noted those blocks' payouts as undone, so after the repair a resumed stream repeated `paid` and `confirmed`.
A shorter foreign chain raised no alarm at all.

An only server is now checked too, and the node raises the alarm with its books untouched. So a shorter foreign chain now also takes a restart, as the runbook says.
We did not filter the notes instead, since they lack the heights that would show a payout to be back in its place. The test is `the_only_server_gives_no_block_of_another_network_however_long_its_chain_is`.
Three tests of forged blocks then failed, since their genesis named no block of their own mock server. It now names the first, and their demands are the same.

An independent attack found what that leaves open. If a proxy switches a running node to another network and no call fails, the books step back before the next check, and the events repeat as before.
Checking the chain whenever a block does not follow the last one should close that, but we have not built it. `the_only_server_gives_no_block_of_another_network_to_which_its_proxy_has_just_switched` is expected to fail.

## Cost

It is one more call every ten seconds.

## Tests

We saw `a_server_of_another_network_is_not_used_while_the_right_one_has_yet_to_start` fail without the fix.
The tester's case now passes on real processes, as does its control.

The books now check a branch back to its fork before they undo a block, which closed the gap that a proxy's switch left. See [checking-headers](../checking-headers.md).
