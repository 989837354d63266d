# The wallet and the example pay by name

## The problem

The wallet kept a reference from being paid twice by signing only under the account's first unsaved nonce. That allowed one payment in six minutes, and it held only if every other signer of the account had done the same.
Once the chain recorded each reference once, we could ask which of the clients' mechanisms were still needed.

## What went

The wallet no longer waits for earlier nonces when it has a reference, and no longer looks for a "successor" after its request dies. It looks the reference up, signs a named request, and after a final refusal looks again.
The lookup only chooses what to report. If a node wrongly says "unused", the chain still pays once.

The example lost its table of nonces, its two exceptions and the rule for a complete database. Six of its tests staged races between a row, a nonce and a cancellation. None of them can be staged now, because a worker stores nothing that safety depends on.
One thing stays: the chain knows references by account, so the books remember which account an order belongs to.

## What stayed, and why

**A cancelled nonce.** No block says which reference a cancelled nonce was for, so the outbox's `reference-…` files are still read. They are now written only for requests that have a nonce.

**An open nonce.** Our first plan was to sign a named twin of any request that the release had left open, since the chain would record only one of the two. That pays once, but it can pay what was cancelled:
the owner's cancellation of the nonce may be on its way, and the twin escapes it. So the wallet goes on with the old request until its nonce is saved. The payment also keeps the id that its owner was given.

**Cancelling by nonce.** A cancellation could carry both the nonce and the reference, and so hold on every machine. But the released documents promise `"cancelled": true` only for one without a reference, and let the owner pay after all under the next nonce. We kept both for requests that have a nonce.

**Payments without a reference.** We considered naming them by a hash of their terms and a count. Such a request would not conflict with an earlier try that has a nonce and that only one node holds, so these still take the first unsaved nonce.

## A trap

The outbox returned whichever version of a request offered the highest fee. With last heights, an expired version with a high limit would have won for ever. It now wins only if it also lasts as long.

## Tests

`crates/larkspur/tests/upgrade/wallets.rs` runs the same commands again on five wallets that the release wrote: with requests that are open, cancelled and recorded, and one whose request arrives after another machine has paid its reference.
It then counts the payments in Basalt's blocks.

We also ran the original fault on nine real nodes: 2,000 requests wait behind nonce 0, the node restarts, and a restored wallet pays one of their references. The node had forgotten the first try in all ten runs, and each paid once.
