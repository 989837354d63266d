# Paying through dear and cheap markets

## The problem

A market over `fee_cap` stopped every payout, and raising the cap takes a week. The cap protected no money, since half the reserve and the daily limit bound every fee. So it left the band, the bids and the
posted price. The question was what would stop the queue next.

## Half an hour at 1,500 sat/vB

`scenarios/pools-and-a-spike.json` has 29,899 named withdrawals in three hours, separate signers, six deposits from coinbases, a recycle, a reserve of 10 BTC and no operator. Each row is one run with `--nodes 8`, of a development
build on a busy machine. Waits are in Basalt blocks, as mean / p99. Every request was recorded and paid, and every promise held.

| Daily limit | Cores, speed | From saved | The ideal payer | From submission | Left out of a payout that had room | Most of the limit in use | Lowest reserve |
|---|---|---|---|---|---|---|---|
| 5 BTC | 4, 30 | 2.12 / 5 | 1.88 / 4 | 2.75 / 5 | 4,583 | 2.37 BTC | 7.5 BTC |
| 5 BTC | 32, 50 | 1.89 / 4 | 1.68 / 4 | 2.45 / 4 | 4,348 | 2.40 BTC | 7.6 BTC |
| 10 BTC | 32, 50 | 1.77 / 4 | 1.67 / 3 | 2.36 / 4 | 1,041 | 3.83 BTC | 6.0 BTC |

In the last row the wait from submission was 30 minutes on average, and 72 at p99. Another 1,446 withdrawals missed a block there because the pending payout was too costly to replace, as one is once the market has fallen.

At 5 BTC the payouts' half ran out in both runs. The p99 stayed within a block only because the spike had nearly ended. So a new network gets 10 BTC. The price is that five hostile devices can burn twice as much in a dear market.
The default of a genesis *file* stays, or the hash of one that leaves the setting out would change. Letting payouts borrow the sweeps' half would have kept the total, but the books and the audit of 0.3.0 would call that over budget.

A handover in a spike would have sent up to half of the reserve above its floor into fee outputs, for sweeps that nobody waits for. That was seen by reading. Those sweeps now wait while the market is over `fee_cap`, which is where 0.3.0 signs nothing anyway.

**Still poor:** users pay the spike's price an hour after it, times the margin and the backlog's doubling. In these runs they paid 17 to 39 BTC for payouts that cost 2.6 to 4.2 BTC. The lab's clients offer that much. A client that offers less is held until the price falls.

## Core 30 beside Core 31

Core 30 estimates no rate under 1 sat/vB, so members on it refused devices that followed a market of 0.3.

- Raising every estimate to 1 would have paid three times the market for ever.
- A slack of 1 sat/vB at the band's bottom, as at its top, would let any device post 55% of the price in a market of 5.
- **An estimate under 2 sat/vB sets no floor.** A withdrawal's least fee is 100 sat, or about 2.5 sat/vB, so no user's price changes there.

I first changed only the policy. With the last eight of 15 devices on Core 30, nothing was then paid in ten seconds: they refused the others' bids as underpaying, and the others refused theirs as wasteful. So such a device now follows
five others down however far. Four liars still cannot move it.

## Who chooses the fee

Signers who stalled every session for 30 s could make a large deposit pay for the script, from its address's higher limit. Now a forward by the script charges only what the address states. That deleted a relative lock time, a memory of grants
and a refusal. I also deleted the devices' check of a joint forward's fee, and a test showed that one device could then double it in a halt, so it is back. While only the script is left in a dear market, a large deposit now waits.

The members were also to keep a second, smaller daily limit on fees beyond the usual. The [prototype](prototypes/smaller-limit.patch) refuses a fee above the band once a tenth of the payouts' half is in use.

| | Without it | With it |
|---|---|---|
| Five hostile devices' burn in a day, at 5, 50 and 500 sat/vB | 0.20, 1.65, 4.97 BTC | 0.20, 1.65, 2.72 BTC |
| Blocks until a pinned payout is paid, after the market rises by half from 50, 200, 400 and 1,000 sat/vB | 4, 4, 4, 4 | 4, 4, over 30, over 30 |

The prototype refills as fast as the daily limit does, so a bucket of its own would hold the devices to less. It would be at least as hard on evictions, because on Basalt an eviction and a burn are the same transaction. One stranger's pin would then
stop the queue in a spike until operators acted. Nor can a limit on mined fees bound sweeps, which are all signed before the first is mined. It was dropped, and the threat model states the bound that remains.
