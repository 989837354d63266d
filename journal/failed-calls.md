# One way to ask Basalt

## The problem

Each kind of request handled its own errors. Two noted them. The others logged at debug level and answered with nothing, so [lookups](bugs/failed-lookups-in-silence.md) and [old blocks](bugs/no-failover-for-lesser-calls.md) could fail for ever unseen.

## The rule

Every call but that for the next block goes through `Servers::ask`, in `crates/node/src/basalt/servers/asking.rs`, and returns a `Result`. That one function logs a failure, counts it against the server, tries the other servers,
and keeps for the status what none of them could do. Custody needs no cause, so its replies only say that a call failed. For a lookup they say which outputs did.

## Options that we weighed on paper

| Option | Why not |
|---|---|
| Treat every failure as a failed block, and move. | A device would leave a server that lacks one old block for one that has no estimate. Lesser failures now rank below a missing estimate, and the call is passed on without a move. |
| Show every failure until the next success. | Another device may do the work, so no call comes that could succeed, and `/readyz` would fail for good. A failure lapses after 30 s, and the end of an outage clears all. |
| Show the first failure. | One timeout would take a node out of service. It takes five failures over five seconds. |
| Count a block that no server has. | A peer can name any block in a burial, and a sound server may never have seen a stale one. Those two count only if the call itself fails. |
| Let any server answer any call. | One that lags would say that a deposit is not mined. Answers about the present come only from a server that has reached the node's newest tip. |

## Cost

A call that fails everywhere takes each server's time in turn. `/readyz` now fails for a node whose servers all lack an old block that it needs. A node returns every ten seconds to a first server that fails only lesser calls, and logs each move.

## Checked independently

An attack on real processes found [one bug](bugs/two-failures-unready-a-node.md). Odd announcements and lookups caused no noted failure, and a failed lookup gave 503. It made no run under load, and left two leads from reading.
A server's own policy, such as its mempool's minimum, counts as a verdict, so that transaction reaches no other server. A server that stands in has another mempool, and may not show a pending transaction.
