# An index that never undoes anything

An exchange needs an account's history, and to find a payment by its reference, its recipient or a Basalt transaction. A signer needs none
of that, so the index must be optional, and must be right when it is switched on late. We reasoned about three designs, built only the last,
and have not measured its size or its speed on a long chain.

| Design | For | Against |
|---|---|---|
| Write the rows as the chain connects and disconnects blocks | It finds a request as soon as it is recorded. | It puts an option into the consensus crate, and needs a second path to catch up. |
| Scan the blocks for each call | It keeps nothing. | One call reads the whole chain on the thread that signs. |
| Follow the sealed blocks from a stored height | Catching up, restarting and switching on are one loop, and no reorg reaches it. | A request appears twelve blocks late. |

The delay costs little, because a sender knows its request's id and can follow that from the start. In return a list only grows, and its pages
are the same at every node. Each call runs one step of the loop before it reads, so it never misses what the node has already called saved.

Basalt has no seal, so a payout's row is only a hint: it maps a txid to a place in the queue, and the reader checks that the books still have
that payout there. Stale rows stay and do no harm. Each payout spends the one before it, so after a reorg the loop steps back to the newest
mined payout that it knows, and goes on from there.
