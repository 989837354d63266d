# The API: answers that stay true

Users of other bridges complain that their coins are gone and nothing says why. These choices were made by reasoning, and each
was built once; the only measurements are in the last section.

## A cursor that any node understands

An event stream is usually resumed from a number in one server's log. That log must be kept, is lost with the disk, and means
nothing at the next node, which is where a client goes when its own is down. But the queue is one order, so "120 saved, 95 paid"
says everything that a reader has seen. The stream keeps no log: it reads the queue from that cursor.

The price: states that can be undone (`recorded`, `pending`) have no events, and a reader that is away during a Basalt reorg is
not told that a `txid` changed. `docs/api.md` says so.

## A number is not a withdrawal

Basalt says "paid up to 95". On the losing side of a split, a node's own chain has given 94 to some other withdrawal, and calling
that one paid would be a wrong answer. So payments count only up to the sealed block, unless the block that the baton relies on is
on this node's chain.

## Two nodes are never level

A client could be told `saved` by one node and then `recorded`, `not_found` or even `insufficient_balance` by another: for a moment
in a healthy network, and for up to 8 s at a node that was just cut off, or for as long as a lying peer renews that node's lease.
Behind a load balancer that is dangerous. The wallet concludes from two calls that a request will never be recorded, and if the
second went to a lagging node, its user would withdraw twice.

- **A shorter lease** narrows the gap and does not close it, and makes distant nodes flap.
- **Ask the devices before each answer.** Every read would cost round trips through the graph and load on the signers, and still
  race with a seal that a device has voted for and not yet assembled.
- **Say `saved` only once every older lease has run out.** That adds 8 s to every withdrawal's status.
- **Let the client carry what it has seen.** It is the one party that knows. This costs a header, and needs no trust in any peer.

We built only the last. Its price is that a client must send the header; one that does not is where it was. The lab's clients
do not, on purpose: the checkers should see what a node says unprompted.

## Running a command again

A wallet that asks for the next nonce and signs makes a second withdrawal whenever the first got through unseen. Asking the user
for an idempotency key works only for those who read the manual. Refusing a repeated amount and recipient is wrong too: those are
two withdrawals. The wallet instead files the signed request under what it asks for, before sending, and removes it once it has
reported the outcome. Until then the same command sends the same request.

## How long, and why

A wait is counted from the slot of the block that put the withdrawal at depth 12. That needs no state, so it is the same at every
node and after a restart, and it includes the wait for a seal. The reason for a delay comes from planning a payout, on the thread
that signs, so it is asked for only after three seconds or two missed Basalt blocks.

Members prove their keys to devices alone. So "the committee has 41% of its weight online" can come only from a device's host;
other nodes say that the seal is behind. Relaying presence to everyone would publish which members are reachable, and when.

## Genesis funds the vault in Basalt's block 0

The first address holds a deadline counted from the block that funds it, so nobody can pay it on a running chain without knowing
which block will mine the payment. `larkspur genesis` writes Basalt's block 0 along with Larkspur's. Joining a Basalt that already
runs would need the deadline as a field of genesis.

## What an answer costs

Reads run on the replica's thread, so that the standing and the answer belong to one instant. Median of 60 calls to a device of
the demo, as a Python client saw them, with the machine overloaded (load 150 on 32 cores):

| Call | Bytes | ms |
|---|---|---|
| status, vault, signers, election | 600 to 3,700 | 0.1 to 0.4 |
| a page of blocks (2,000 requests) | 225,000 | 4.4 |
| 1,000 withdrawals | 535,000 | 6.7 |

A page costs about as much as twenty plain calls, and is charged as fifty. A client at its limit of 100 calls a second then takes
a few percent of a thread, but many clients could slow a signer, so the runbook serves the public from nodes without keys.
