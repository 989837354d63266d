# One test of readiness, and the answers that need no seal

## The problem

The server called ten predicates of readiness in 28 places, and had twelve ways to reach the replica. A route that forgot one answered from the past, and several bugs were just that.
Two more kinds of answer were coming: those of a node that lacks old history, and those given in the middle of a seal.

## What was chosen

A route names a `Needs`, and `Standing::check` is the only function that compares it with the node. The ways are now `look`, `read` and `mutate`, with `attempt` for what must be done even if it cannot be vouched for, and `look_or_final`.
The table of which refusals may be stale moved from the route into the replica. The recovery's own polling of a ticket became a read like any other.

| Option | Why not, or why |
|---|---|
| A plain value for the needs, and one view | A route could declare Larkspur and read the books. The narrow views had caught that. |
| A type for every combination | Five proofs, three scopes and four further needs are too many types. |
| **A value for the checks, and a type for the part of the view** | The compiler holds a route to its part, and a new reason to refuse is one field and one line. |

Tests that watch single steps of a roll call keep five probes, which no build for users has.

## Answers while a seal is open

[The first attempt](bugs/silence-in-the-middle-of-a-seal.md) tried to keep the wallet going, and gave two wrong answers. It showed balances that seemed unchanged, and it did not hold the node to the devices' height on Basalt.
This one has a narrower rule: **an answer is given only if a current node would give the same.** A balance never qualifies. A roll call that allows open locks now compares Basalt's heights like any other.

| Option | Why not, or why |
|---|---|
| Cut a page short at the seal | It would serve more calls, but a short page is another answer than a current node's. Receipts ask for exact pages. |
| Say `not_found` when the best chain lacks a request | That is safe, but a node would call a request unknown where another says that it was cancelled. |
| Serve the feed of deposits | Its page ends with what is pending, which an unseen seal may have saved. |
| One shared read that settles for the weaker roll call | It changes the timing of every call on a healthy network. |
| Try the weaker one after the first has failed | For the length of a lease, a refusal would take 6 s. |
| **Begin the weaker one when the first fails or takes 100 ms** | A healthy network seldom gets there. Sending a request already worked so, and now shares that read with all other clients. |

## With no devices at all

A sealed block is final whoever says so, and every later roll call meets one of its signers. So blocks, transfers and signed requests need no roll call. A settled block does, since other nodes may have yet to read its payout.

I first meant to show buried payouts too, after a fresh check of the node's own Basalt server. But a node that is cut off with a stalled server looks just like one whose devices are down. It would count fewer confirmations than another node had,
and after a deep reorg it would call a withdrawal paid that is not. A field such as `may_be_behind` [had lost before](bugs/cancelled-request-is-taken.md), since old clients ignore it.
So a client must ask with `even_if_behind`. The wallet does that by itself for a receipt, which it checks against its own server.

## A relayed word that fails

One such word discarded its whole answer. The rest now count. That gains little, since a device stops collecting at eight words that count for itself, and the node must then ask again as before.
Where a minority of the devices is enough for a roll call, the answer is still discarded, because the dropped word could be the one which shows that the others have gone on.
