# What a request pays

Transfers and advertisements were free, and a withdrawal paid a flat 2,000 sat. Under a free flood of transfers, an exchange that sent
360 withdrawals in an hour had 7 recorded. Its requests reach a node out of order, and a full pool turned away anything behind a gap.

## A flood at a stale price

A withdrawal now pays the price in the buried baton, times its size. That price is about eight Basalt blocks old, and much older if no
payout is mined. So when the market fee rate jumps, anyone can record withdrawals at the reserve's expense.

We modelled a jump from 5 to 500 sat/vB, and an attacker who records the largest outputs for as long as they pay less than they cost, at
the better of two paces. Only the last rule was built.

| The price doubles with every… | Loss in BTC, stale for 8 blocks | For a day | Highest fee in 25,000 withdrawals in an hour |
|---|---|---|---|
| (it never does) | 40 | 727 | 1 times the usual |
| 4,000 withdrawals beyond the 140 a Larkspur block that Basalt can carry, as Ethereum prices blobs | 10.3 | 106 | 4 |
| 2,000 unpaid beyond the first 4,000 | 3.6 | 3.6 | 1,536 |
| **4,000 unpaid beyond the first 8,000** | **7.3** | **7.3** | **20** |

We began with the second row, since it needs nothing from Basalt. But it bounds a rate and not an amount: an attacker who keeps to the
allowance pays the stale price for as long as it lasts. Counting the unpaid withdrawals of the very baton that gives the price removes time
from the bound. That costs eight bytes in each header.

The thresholds trade the loss against honest bursts. The design's peak leaves about 3,300 withdrawals unpaid as the buried baton sees it,
and twice that when Basalt is slow, so it does not reach 8,000. But the count includes six blocks of payments that are mined and not yet buried, so a load that
lasts starts to raise the price at about 1,200 a Basalt block, which is three times the peak and under half of what Basalt can carry. The other cost is that a long outage of the signers raises fees too. New
withdrawals then wait in the pool, where they can still be cancelled, and not in a queue that the reserve insures.

## The maximum fee is not in the id

If it were, a repriced withdrawal would be another request. When the old version won, the new one would be told `nonce_used`, which
is [the one answer that permits a new nonce](final-answers.md), and a client that forgot to look up its other versions would pay twice.
So the maximum is signed and left out of the id, as a witness is left out of a txid.

It is a limit and not a bid. Bidding would let an exchange's requests overtake each other, and would need a rule for what a bid buys.

## Replacement

Bitcoin makes a replacement pay for its own relay. That cannot work here, since a higher maximum costs nothing. Asking for a quarter
more each time allows two hundred free replacements. The rule is that a replacement is relayed only if it can be recorded and the request that it
replaces cannot, so each is about to pay. A cancellation replaces anything, once. At first any other reprice was acknowledged and dropped,
which lost it if an earlier nonce was still waiting. A node now keeps it without relaying it.

## Saying that a request was cancelled

No block holds a cancelled request. A cancellation's id follows from the account and the nonce, so any node can answer someone who gives those, and
at first we stopped there. But a customer has only the id, and the dashboard told them that the withdrawal "may still be recorded". Naming the id in
the cancellation would prove nothing, since an id does not reveal its account, and carrying the whole request would change consensus for the sake of a message.
So the mempool remembers the last 10,000 requests that cancellations displaced. Forgetting one is safe, because `not_found` tells a client to send it again.

## The pool did not get much simpler

We expected fees to make eviction needless. They do not: a request that is never recorded never pays, and the pool must keep some of
those, because gossip reorders and prices move. What fees did remove is the ranking of kinds against each other. Withdrawals and other
requests have separate room, and within each a newcomer evicts whichever is furthest from a block, if that is further than itself.

A review then filled the pool for 1,000 sat a block, with requests that each looked ready: 5,000 successors of one key, with withdrawals
behind them. The pool now holds one successor for a key. Two siblings of that attack were withdrawals behind a flood of transfers, and
withdrawals that offer exactly the present fee while each one recorded raises it. Both now rank behind the rest.

Following a flood along its path found two more things. Gossip forwarded a whole batch if one request in it was new, so 100 sat could make
every node check a thousand useless signatures, and charge its honest neighbours for them. Such a batch now stops, and its new requests go on
by themselves. And a node checked a signature before it looked for room, which the first run on real processes did 2.3 million times for
175,000 requests.

The first run that opened a million accounts never finished, and the fault was the lab's. Once a backlog had formed, its clients retried
in any order, so the pools filled with requests behind gaps and blocks went empty. A client with a long backlog must resend in the order of its nonces.

## The free advertisement

One free advertisement a block, for anyone, needs a free part of the pool, which a flood fills for nothing. It also opens 2,880 free
accounts a day. So the free one must be for the block's own producer, or its successor. The work of the block pays for it, it is never
gossiped, and a producer loses nothing by waiting, since a key earns no weight before its first block anyway.
