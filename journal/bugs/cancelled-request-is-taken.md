# A node that was behind took a cancelled request

[The promise check](../checks/promise-check.md) saw `submitted` and `nonce_contested` for requests whose cancellations were saved. None was paid.

## Cause

Both answers deny that a saved request has ended this one, and neither took a roll call.

## Fix

The node takes and relays the requests, and then holds one roll call for the whole call. Whatever the sealed chain then rules out is refused. A roll call before taking them would have delayed each payment.

A node says that it has taken a request only if it can show that nothing final has ended it. It has two ways to do so.

1. A roll call succeeds, and the sealed chain does not rule the request out.
2. Eight devices answer, every block that they have precommitted is on the node's best chain, and the node still holds the request. Whatever is sealed is then part of that chain. This serves when the quorum is lost in the middle of a seal, where no ordinary roll call succeeds.
   A word now names the hash of that block, and a node that hears such words passes on its peers' roll calls as if it had a lease.

Otherwise it keeps and relays the request, and answers `not_ready` with the `id`. The wallet takes that for sent, and looks the request up, as it did before.

## What we tried first

The first fix answered with a success and `may_be_behind`. A client of release 0.2.0 does not know that field, so it was still told a falsehood. The field is gone.

A node that hears no device cannot tell whether they are all down, or are sealing beyond a cut. Promise 187 has it take the request in the first case, and promise 77 has it refuse a cancelled one in the second.
No answer keeps both, so the node does what 187 asks and says only what 77 allows.

Five devices would be enough to meet every seal. We kept to eight, since one liar among five could hide a seal, and five do not meet every emergency payout.

## Attacked independently

An independent test of this fix sent a request with both a nonce and a reference to a node whose cut was just healing. Its reference had been cancelled, and the node still said `submitted`, in four rounds of five.
After the roll call we looked only at the nonce, and the mempool keeps such a request to use that up. Both ways of judging now ask about the reference too, as `a_request_that_waits_only_to_use_up_its_nonce_is_not_open` tests.

## Cost

- With fewer than eight devices, or on the small side of a split, a sender gets `not_ready` where 0.2.0 gave a success. The request is recorded all the same.
- The answer waits for a roll call, which it shares with all readers, for up to 3 s. The first fix gave up after 0.75 s, which would now refuse every request at a node with a slow disk.
- A word is 32 bytes longer, and a peer may answer one roll call twice. We did not measure the effect on throughput.

## Tests

`a_cut_off_node_does_not_take_a_request_whose_cancellation_is_saved` was expected to fail, and now passes.
See also `a_node_that_lacks_a_saved_cancellation_neither_vouches_for_the_request_nor_calls_it_contested`, `in_the_middle_of_a_seal_a_node_vouches_for_its_best_chain` and `open_locks_confirm_the_best_chain_only_if_it_has_their_block`.
