# What we assume about Bitcoin Core

## The problem

Basalt always answered as a healthy Core 31 does, so no test had seen anything else. A proxy that gave the answers in Core's documents found these faults:

- Once `estimatesmartfee` had no data, every poll of the mempool failed, and the last snapshot served for ever. Payouts paid 306 sat/vB in a market of 2.
- A member that started without an estimate had no snapshot at all. It passed `/readyz`, signed nothing, and said that Basalt could not be reached.
- Without Core 31's chunk fields, polls failed for as long as a payout was pending. One stayed unpaid for 12 blocks, and the only trace was at the debug level.
- Every HTTP status was blamed on the password. The wallet and the audit used the node's interface, which reduces each error to "unreachable".

The common cause was that one failed field failed a whole poll, and that a failed poll was taken for a passing race.

## Without an estimate

| Option | Why not |
|---|---|
| Keep the last estimate for a while. | Core keeps its estimates over a restart, so there is no short gap to bridge. A server that has none has been away for days, or sees no transactions. |
| Use `mempoolminfee`. | It is the price of entering the mempool, and can be a hundredth of the price of leaving it. The signers' band would then refuse the raises that the payout needs. |
| Use the fee rates of the last block. | A miner can pay any fee to itself. |
| Accept the coordinator's rate, or the posted price. | The posted price is the stale 306 again. A signer that accepts any rate takes its layer out of the rule against waste. |

We weighed these by reading, and built none of them. A signer without an estimate refuses payouts as `NoEstimate`, and a device without one proposes nothing. Both still sign sweeps, and forwards
within the limits that their addresses state, since the two chains bound those fees. The others pay around them while they are a quorum. If they are not, payments wait and every node that lacks an estimate says so.
The posted price cannot change meanwhile, since only a payout posts one, so a user who withdraws then pays the old price.

An estimate that no poll renews expires after two Basalt blocks. We first meant to use a timer. Counting blocks needs no clock, so the check sits in the one function that hands out a view of the mempool, and no caller can forget it.

## Checking the server

`requirements.rs` lists the assumptions and checks them in one batch. It probes `waitfornewblock` and reads `getmempoolinfo`, and does not ask `getnetworkinfo` for a version.
The released Basalt lacks that call, and a version says nothing about settings such as `datacarriersize`, which would make the server refuse forwards.

A node does not exit when the check fails. After a power cut its server is warming up too, and a server can be replaced under a running node, so a check at the start alone would be both too strict and too weak.
The check runs before the first block, after each failure and every ten seconds. That is one more batch beside the 40 that a signer already makes in that time.

We cope with Core 30, since a chunk's rate can be worked out well enough from ancestors and descendants. We refuse Core 29, whose default limit of 83 bytes on `OP_RETURN` would stop forwards even if we polled it another way.

The cause is a new field of the status, `basalt_problem`. We first meant to put it in `reason`, but the released wallet compares that text to tell that a node is behind Basalt.

Our first check compared the server's relay limits with the defaults. A scenario that raises Basalt's limits would then have failed `/readyz` everywhere, so it now compares them with the network's genesis.

## Errors that looked like absence

We read every place in the node and the audit that discards an error. A failed lookup of announced deposits was taken as "none exists", which put their forward off until the announcement came again with the next block.
A node now repeats a call twice if a full queue turns it away. After any longer failure it still waits for that announcement, and tells no client that the deposit is missing. The other places try again, or fail the client's call.

## What is not tested

Basalt's `play` control imitates Core from its documents and its error messages. No node has run against Core itself.
