# Batching: replace the pending payout

The chains of pending payouts in this entry have been deleted: [fee-limit](fee-limit.md) replaced them with one pending payout.

## The problem

A seal comes about twenty times for each Basalt block. A withdrawal should make the very next block, and a payout costs
about 750 vB before its first payment, so we want both a payout that is always up to date and few payouts mined.

## Three policies, on the same traffic

Each differs from the next by one line of `coordinator/plan.rs`. We ran `larkspur bench hard-hour` with seeds 11, 12 and 13,
every run on an idle machine of its own with 8 cores. The machines are not equally fast, so read the milliseconds loosely.

| Policy | Commit | p99 wait, blocks | In the first block | p99 signing wait, ms | vB a withdrawal | Payout fees over market |
|---|---|---|---|---|---|---|
| **Replace at each seal** | 6051785 | 2, 2, 1 | 98.9, 98.6, 100% | 202, 107, 301 | 36.8, 36.0, 36.3 | 1.07, 1.07, 1.08 |
| Chain a new one at each seal | 0f4b84f | 2, 2, 2 | 98.6, 94.1, 94.3% | 84, 580, 1,150 | 55.6, 54.0, 54.2 | 1.05, 1.05, 1.05 |
| One for each Basalt block | 9e69b4a | 2, 3, 2 | 1.0, 0.0, 1.0% | 22,500, 18,824, 23,937 | 36.9, 36.2, 36.6 | 1.05, 1.05, 1.05 |

Replacing has the size of one payout a block and the wait of chaining. Its price, the 0.1 sat/vB that each replacement must
add, is 2 or 3 points of the fee ratio at a market of 5 sat/vB: the new payments bring most of it with them.

## What we kept of chaining

The planner prices keeping none, all but one, and all of the pending payouts, and takes whichever pays furthest for the least.
So it chains when the pending payout is full, and when a pin or a fallen market has left that payout at a rate that we do not
want for new payments. Neither needed a rule of its own.

## Wrong guesses

- We expected chaining to cost 179 vB a withdrawal. That is the figure for the usual load. In the hard hour two fifths of the
  hashrate is down, so there are fewer seals with more withdrawals in each, and it costs 54.
- We expected chaining to be the quickest, since it never rebuilds a payout. Its tail was the worst in two runs of three. We did
  not isolate why. A signer must look up each unmined parent before it signs, and a survey takes a round trip for each link.
- One payout a block *meets* "p99 of 2 blocks" in two runs of three while making nearly everyone wait twice as long. The share
  paid in the first block is the figure that tells the policies apart.
