# A statement of 100,000 rows

## The problem

An independent trial took 54 s for such a statement at a node with the default rate limit, and 7 s at the operator's port. A page of 1,000 entries counted as 51 calls, and a client gets 100 a second.

## The design

That price was right, because a history was read on the replica's thread, where it delays signing. So the route now reads from a snapshot, as the queue's pages do, and 200 entries count as one call.
If the index has not reached the newest block that a page may show, the page is read on the replica's thread as before, and the client owes the old price for it.

## Options

Only lowering the price would have let one client take most of the replica's thread. A new route with short entries would send about a third of the bytes, but the wallet would need both routes for as long as it talks to older nodes.
Fetching pages side by side gains nothing, since the rate limit is what it waits for.

## Figures

Nine nodes and the wallet shared four cores of a busy machine, in the development profile. The account had 100,000 paid withdrawals, and its node had the index and the default rate limit.
Three runs of `statement --csv` took 6.14, 6.15 and 6.21 s, and each listed every reference. The rate limit alone allows 5 s. The two changes were not measured apart.

## What is left

The customers of a statement's deposits come from the feed, which still costs one call for 20 entries. So by that arithmetic a statement of 100,000 deposits takes 50 s.
