# A deep reorg that undid the posting of version 3 stranded the deposits that would have ended the halt

An independent test of upgrades found it in release 0.4.0.

## How it showed

A deep reorg undid a saved deposit of 50 BTC, and the payout that had posted version 3 of the rules. The payment was mined again, but nobody forwarded it. `larkspur recover` went on telling operators to pay a deficit of 40 BTC, for money that lay at a deposit address of the set in office.

## Cause

A set of version 3 writes a memo that names its payments, and the books read that only behind a connector that descends from the posting. Only a payout makes one, and a halted vault made no payout.

## Options

| Option | Why it lost or won |
|---|---|
| Let that forward carry the older memo | Its credit would name neither the payment nor the customer. The feed could not mark it as repeated, and an exchange would lose track of the money. |
| Take the payment off the loss while it waits at its address | Operators would resume on money that its owner can reclaim after a week. |
| Broadcast the undone payouts again | They pay withdrawals from a vault that may be short, and a rival may have spent their baton. |
| **One payout that only posts** | Chosen. |

## Fix

While the sealed rules name payments and the books' rules do not, a halted vault may make a payout with no payment, no fee output and no handover. Once it is mined the condition is false, so there is one at most. Coordinators ask for it only when a deposit waits.

Its budget leaves the loss out, since the loss is what it is there to end. It costs one small payout's fee, which the band and the daily limit bound as usual.

Our first draft let it rely on any block that a payout may. In an emergency that is an unsealed one, which holds the rewind, and a buried payout would have settled that without any operator's acceptance. It must rely on the sealed block.

An independent review of the fix then saw that this payout would evict the undone payouts, which usually return to the mempool. One rise of the market was enough, and withdrawals that had been paid would have waited out the halt. Coordinators now leave a pending payout alone until three blocks have left it out. Our first count of those blocks was the bidder's, which [stays at zero](idle-price-raises-the-next-bid.md) for a payout that only posts a price. A second review saw that such a payout would have kept the vault halted, so the count now also runs from when it entered the mempool. No test stages that payout.

Signers of release 0.4.0 refuse it, so it needs a quorum of newer ones.

## Tests

`a_halted_vault_posts_the_third_rules_again_and_pays_nobody_if_the_reorg_has_undone_their_posting` and `a_halted_vault_evicts_no_undone_payout_until_blocks_have_left_it_out` in `custody/joint.rs`.
