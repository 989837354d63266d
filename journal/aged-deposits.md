# Forwarding aged deposits

## The problem

Nodes gave up on a payment after 864 blocks, because its owner could soon reclaim it and so void a forward that others shared. That also gave up on every payment which an outage or a dear market had held up.

## The options

They were weighed on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| Count only the blocks in which the set could sign. | Basalt counts all of them towards the reclaim, so the danger would return unguarded. |
| Move the limit up to 1,008. | It mends an outage of six days, and not one of eight. |
| Drop the limit, and build the forward again after each reclaim. | A miner with aged payments could void everybody's forward in each of its blocks, for nothing. |
| Give each aged payment, or each account, a forward of its own. | A set has one forward in a block, and forwards for about 1,000 blocks. A week's outage can age far more payments than that. |
| **Aged payments share forwards only with each other, and take turns with the young.** | No reclaim voids a young payment's forward, and a backlog goes at a full forward in every fourth block or better. |

The turns follow Basalt's height, so coordinators need no memory. With "oldest first", a stream of reclaims would keep the connector for ever.
At every fourth height the largest aged payment goes alone. To hold a payment up, an attacker must then use up a larger one for each such turn.

A reclaim in the mempool looked like a forward that had lost its spare connector, which coordinators evict at the other deposits' expense. A payment that can be reclaimed is now left to any spender that holds none of its set's connectors.
The price is that such a payment also stays in a stale forward whose spare has expired, until the market falls or its owner reclaims it.

## What the API says

We first meant to call such a payment `received` for as long as its set forwards. But a program written for 0.2.0 starts its reclaim when it sees `not_forwarded`, and the signers may never return.
So a payment still turns `not_forwarded` once it can be reclaimed, and its advice says that it will be forwarded if the owner waits. That state was never final.

## What we got wrong

The largest payment's lone forward was at once replaced by one of all the aged payments, since a forward gives way to one with twice its deposits. The test with a reclaim in every block showed it. Nothing replaces that forward now while it pays the market.

A reclaim that only miners had seen held up the other aged payments, until [we drew lots](bugs/unseen-reclaim-holds-aged-deposits.md). A lot takes one of the backlog's turns, so beside young payments a full forward is sure only in every eighth block.
