# The documents denied three things that a pruning node does

An independent test of the known issues found each. The node's answers are safe, so the documents changed.

- **A pool's settings could not prune.** The guide set `api.index`, which excludes pruning and which none of its steps needs. The line is gone.
- **A cursor was said never to expire.** A pruning node refuses an old one, and a deposit feed without one. To begin at its first block instead would let an exchange miss credits unawares.
- **`reference_used` was said to mean another request.** A pruning node says it of the client's own old request too, since it keeps references without their terms. The wallet and the example rely on that code, which never leads to a second payment.
