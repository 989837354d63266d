# An exchange's day

## The question

Can a short program run an exchange on named requests and the feed of deposits, with no care for crashes? `examples/exchange.py` is our answer, and `scripts/exchange-day` tests it.

## The design

A worker for payouts takes 500 open orders, looks them up, and signs those that the node lacks or holds up. We considered giving each worker a lease on its orders, or a fixed share of them.
Either one stalls some orders when a worker dies, and neither is needed for safety. So a worker just takes those that were visited longest ago.

The old example followed the stream of events, and had to remember what it had yielded across connections. The new one polls. That costs up to a second, against the hour that a deposit takes, and removes the code for streams.
A deposit's output is the key of its row, so two workers may read the same page, and a cursor that goes backwards does no harm.

An order ends as `paid` only at six confirmations, since the transaction's id can change before that. `reference_used` is no reason to refund: a program with nonces may have made the same payment.

## The run

We ran a debug build once, on seven nodes at 200× speed that shared eight busy cores. The exchange's node had its default rate limit, and five workers shared one SQLite file.

| | |
|---|---|
| Traffic | 20,000 deposits by 5,000 customers, and 20,000 payments, in 435 s |
| Kills | 454 of a worker, and 31 of the node |
| From the last order until the books were complete | 19 s, or about an hour of chain time |
| The books | They matched what the customers paid, Basalt's outputs, Larkspur's queue and credits, and each line of the statement. The audit passed. |

CI runs the same test with 400 of each. The node keeps its disk in both.

Our first run failed on a wrong guess. We took `watched` to be true as soon as the watch was saved, but a node says so only once it has derived the addresses. A client must wait for that.
