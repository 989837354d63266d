# Bug: a node did not use its second server when only old blocks, lookups or broadcasts failed

## How it showed

An independent test of the Basalt client gave a node a first server that lacked one old block. After 45 s the node still refused to answer about a deposit, passed `/readyz`, and had logged nothing. Refused broadcasts stopped payouts in the same way.

## Cause

Only new blocks and polls of the mempool counted against a server.

## Fix

[Every call](../failed-calls.md) goes on to the other servers, and counts against the one that failed. That includes witnesses, stale blocks and clients' questions. A transaction that a server rejects has had its answer, and is not sent on.
That entry has the costs.

## Tests

The simulated Basalt now plays a whitelist, and blocks that are not downloaded. We saw `the_next_server_answers_whatever_the_first_one_fails` and `a_server_that_refuses_broadcasts_is_left` fail without the fix.
`neither_another_network_nor_a_server_that_is_behind_says_what_is_unspent` guards its limit. The tester's case now passes on real processes, as does its control.
