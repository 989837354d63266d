# Pins: one allowance in place of a budget and its exceptions

The count of missed blocks and the bans for padding in this entry have been deleted: [fee-limit](fee-limit.md) replaced them.

## The problem

A recipient can spend its output of the pending payout in a transaction of 100,000 vB, and whoever replaces the payout must pay that fee
again. Signers paid up to a fixed `pin_budget` for this. An outside attack showed that the budget was both too small and too large. A pin
during a 9% rise in the market held the queue for 17 to 22 blocks, and repeated pins in a steady market raised fees 5.9 times. The same attack
filled blocks with signature operations, which Basalt neither priced nor counted in its estimate, and 0 of 90 withdrawals were paid in 30 blocks.

The fee policy had also grown an exception for each way in which a reorg can leave a transaction stuck ([stuck.md](stuck.md)).

## What bounds a pin

Basalt now mines by chunks, like Bitcoin Core's cluster mempool. A cluster's chunks have falling fee rates, so an unmined payout and its
descendants pay less than the market rate m on at most the cluster limit C. Of 100,000 random clusters, 26,745 left the payout unmined, and
the most expensive of those cost 0.9988 of m × C. Mining by ancestor sets has no such bound: a cheap child with 62 rich grandchildren costs 57 times it.

So signers allow m × C / 4 for each block missed, up to four, and nothing for a payout at the market. That replaced the budget, the rule against
needless replacements, a separate refusal for the cap, the slack on a replacement's price, and both exceptions for reorgs.

## Counting missed blocks

| Count | What goes wrong |
|---|---|
| The baton's age | After a quiet spell a hostile coordinator gets the whole allowance at once. |
| The pending payout's time in the mempool | Each replacement resets it, so a hostile coordinator keeps it at zero. |
| The age of the oldest unpaid withdrawal | During a backlog every payout gets the whole allowance. |
| From the first version that the signer saw, carried over if a payout that was passed over is then mined in the band | We built this first. With four hostile coordinators and every payout pinned, the longest wait on real processes was 7 blocks. |
| The same, and a block that mines a pinned payout while others wait behind it counts too | The count was lost when a block mined two payouts. A block that came before a withdrawal could be signed did not count, so a stale seal could make its wait seven. |
| **Every block that leaves a payout or a saved withdrawal waiting, since the last rescue** | During a backlog a stuck payout has the whole allowance at once. But spending it starts the count again, so the stated bound holds. |

The seven blocks were one in which the withdrawal was saved too late, one behind a payout that was pinned at the market, and five in an
underpaid one.

## A handover that conflicts with many sweeps

If a reorg undoes a handover, its sweeps are back in the mempool, each in a cluster of its own. When the market has left them behind, a new
handover that needs their coins must evict them. Honest sweeps hold runs of coins, so that costs a block or two of allowance. But if each needed coin
is in another sweep, m × C is not enough. We considered letting the allowance grow without limit,
and keeping the old exception. Instead a payout may stop short of the first coin that a sweep holds. The handover is then mined with the
coins that it had before, and the sweeps are replaced one by one under their own rule.

## What a second attack found

A review broke the bound of six blocks, and the bound on cost, in three ways.

**Chains.** Coordinators built on a payout rather than evict a recipient's child. So a child of 130 sat on each payout, which is never mined, bought a new
payout at every seal: 1,152,140 sat in one block against 44,173. The recipient then pinned the last of 20, and after a rise in the market paid for one to be mined in each
block. Only a replacement of the whole chain had an allowance, and a withdrawal waited for 20 blocks. Now any rescue has the allowance, less what its
parents have used, and a coordinator builds around a child only if there is one pending payout. In the tests, eight seals with children make two
payouts where they made eight, and a chain of ten is over in five blocks.

We did not have signers refuse a third pending payout. Honest coordinators chain by choice, once a replacement's 0.1 sat/vB on the whole payout is more than a new
payout's own bytes, and at a low market they must, because those increments reach the top of the band. The coordinator's rule changes nothing unless a recipient has spent.

**Underpaying.** Signers accepted three quarters of the market rate. One hostile device could underpay and pin every five blocks, and at 200 sat/vB four
rounds took a reserve of 1 BTC to 0.2 and the fifth stopped the queue. Our test had a reserve of 10 BTC and one round. Any tolerance allows this, since a payout that
is one satoshi short is as stuck as any. So the floor is now the signer's own estimate, and the tolerance is the 2% that honest coordinators add.

That left padding: a coordinator that puts every signature in the script's witness lowers the rate after the fee is signed. We rejected, on paper, pricing each such payout
for its fullest witness. A small one would pay about half as much again, each replacement must beat that rate, and so it would leave the band and bring back a payout at every seal.
Instead signers ban whoever asked for a payout that turned up padded and stuck. Six rounds now cost one rescue. Signers cannot tell which of two askers padded it, so the
ban covers only the script, and gives way when nothing else is being paid.

**A small reserve.** The shipped 1 BTC could not evict a pin above 495 sat/vB, and nothing said so until payments had stopped. The plan now has 10 BTC, so that even its
floor covers one eviction at the cap. Genesis and the status both say when a reserve falls short.

## The same floor for sweeps

Sweeps kept the floor of three quarters, because a stuck sweep seemed to cost only its replacement. A third review showed two stalls. A coordinator
put each of 30 large coins into an underpaid sweep with 30 small ones. Only an address's largest coin may use the rest of its budget, so they were freed one
a block, and 22 were left after eight. And 200 coins of 3,540 sat, underpaid by the script, could not pay for any replacement, and stayed even across a handover.

We rejected, on paper, a larger allowance and letting a replacement bring in other coins. Both make the reserve pay for the attack, and each is one more
rule. Instead sweeps now have the payouts' floor and the payouts' ban on padding, and all those coins move in the first block. The price is that honest
sweeps also bid 2% over the estimate. A rise in the market can still cause both stalls; [security.md](../docs/security.md) says so.

## Wrong guesses

- We took the evicted fees for the whole price of a replacement. Basalt also wanted a higher rate than each conflict's own, and a small, expensive
  payout chained on a large, cheap one made that rate unaffordable. Core compares chunks, and now Basalt does. The chunk's rate also turned out to be
  the one test of whether a transaction is stuck, so the special cases for undone coins went too.
- Paying exactly what the mempool demands does not work against a live attacker, who adds a satoshi while each replacement is being signed.
  After two refusals in one block, a coordinator offers the whole allowance.
- An estimate just above the first chunk that does not fit is useless when that chunk is our own payout. It creeps up by 2% a round. The
  estimate now leaves a tenth of the block free.
- We expected to add signature operations to the size of the vault's own transactions. Its only output that has any is P2PKH, which counts for 20 vB
  and is 34 long, so there is nothing to add. A test holds that in place.

## What is left

A recipient that fills the cluster through a payout which is about to be mined leaves no room to replace the stuck ones behind it. If it wins the race with the
coordinator after every block, a chain still comes out one payout a block; a test holds that in view. A rescue that adds no withdrawals would fit, but it would use up the allowance
of the withdrawals that it leaves out. Never chaining would close this, at the price of a block's wait after any child.

Sweeps follow the estimate for 25 blocks and have no count of missed blocks. Using the next block's estimate would make them bid against each
other without end. So strangers who fill every block at the market rate can delay a withdrawal that needs coins from an old address.
