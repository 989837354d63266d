# Forwards that a reorg leaves one behind another

## The problem

An independent test traced it from a late seed of the simulation, 30420177, and showed it on release 0.4.0. A deposit of 1 BTC had a forward of its own, and the next block's forward of 150 deposits spent its connector. A reorg of one block put both back into the mempool, while the market rose from 10 to 12 sat/vB.

A replacement must pay for all that it evicts. The second forward's fee was far more than the first deposit may be charged, so no forward was built, and the 1 BTC waited until the market fell or its set retired. We had called that seed "neither stuck nor wrong". It passed only because its judge stops asking about a retired set.

## Options

| Option | Why it lost or won |
|---|---|
| Let the deposit's higher limit pay for the eviction | It mends that seed, which needed 17,580 sat. But 150 deposits pay over 100,000 sat, which is beyond a thousandth of 1 BTC, and a depositor would pay for strangers. |
| Spend the oldest connector first | With four connectors a chain then takes a reorg of two to four blocks. That makes it rarer and mends nothing. Devices of 0.4.0 also refuse a connector that is not among the first two. |
| Spend only buried connectors | It would take twelve connectors a set, and new rules. |
| One forward for the deposits of both | The second's payments may be unmined again, or unable to follow the market. The first deposit would then wait for them. |
| The reserve evicts the chain | It is the only cure for a stale forward that nothing follows. But only a payout can spend the reserve, and only the set can spend its connector. So it takes a fee output on request, a new kind of sweep and new rules, and gives hostile devices one more way to waste. Not built. |
| **Move the later forward to a free connector** | Chosen. |

We spent some time on who could pay for the eviction before we saw that it is already paid for. The later forward's deposits pay its fee anyway. The same forward by another connector replaces it for the increment alone, so it need not meet the market, and its payments need not be mined. Nothing is then behind the first.

The memo names every deposit, so a coordinator reads them from the mempool's transaction. It needs no memory of them, and a restart changes nothing. Signers need no new rule. Such a forward looks like a trap to each of them, since it underpays or spends unmined payments, and they sign it once more devices have asked than can be hostile.

## What it costs

A poll makes three or four more calls for each pending forward that has a descendant. We first thought that only a reorg leaves one. An independent review saw that the poll also meets owners' reclaims, on each of which a stranger can hang 63 children: 200 of those would have cost 12,800 round trips, and payouts wait for the poll. So a poll takes 16 steps in all, and begins with the transactions that spend most of its coins. The later forward's deposits pay the increment, and it ties up a second connector until it is mined or evicted.

## What is left

A set from before version 3 of the rules has one connector, and its memo does not name the deposits. A chain of over four stale forwards runs out of connectors. A stranger can use up the poll's steps with a larger reclaim. In each case the first deposit still pays for the eviction if its address's stated limit covers that, and otherwise waits.

The first of these is shown by `nor_does_a_deposit_wait_for_such_a_forward_at_a_set_from_before_version_3`, which is expected to fail. Such sets stop forwarding a week after the amendment.

## Test

`a_deposit_neither_waits_nor_pays_for_a_later_forward_that_a_reorg_has_put_behind_its_own` in `custody/stale_forwards.rs`, with rich and poor later payments, mined and unmined.
