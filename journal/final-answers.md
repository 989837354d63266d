# When a request is dead

Two workers that shared an account behind a load balancer were paid twice in 4 of 60 withdrawals. Both had picked one nonce. A node
that held the first worker's request told the second `nonce_used`, with `"retryable": false` and the advice to sign again. But the
second request had already reached another node, where it won. Its twin under the next nonce was then recorded too.

The node had stated something that it could not know. Our mistake was to think of a refusal as the end of a request, when it only
says that one node will not take it just now. A signed request is a cheque that anyone who has seen it can present later. The same
mistake was in `insufficient_balance` (a deposit revives the request), and in the wallet, which forgot a request after its first
refusal because it had "never left", although a node had just read it.

## Options

These were weighed by reasoning, and only the last was built.

- **An expiry height in each request,** so that silence becomes final. Every client would have to choose a height, a long outage
  would kill good withdrawals, and it would still take a seal to know that the height had passed.
- **A final answer for each refusal that no state can change,** such as dust. It is true of dust, but not of a bad signature, since
  the id does not cover the signature and a sound copy may be on its way. It also invites the client to skip a nonce, which blocks
  its account. A list of exceptions is what a client gets wrong.
- **One rule.** Every error has `final`, which is true only when a sealed block has given the nonce to another request. Everything
  else may be answered by signing under the same nonce, which is always safe.

The price is that the loser of a race for a nonce waits twelve blocks and a seal before it may sign again.

## How we know

`cluster/workers.rs` plays the race on real processes, with a partition to decide who hears what. When a contested nonce is answered
as a used one, it records the second worker's payment twice.
