# Fee limits follow the market

## The problem

A withdrawal's fee is the market's rate times a surcharge for the backlog. Every default limit was a multiple of that fee. A payer with a long list is itself the backlog,
so each new signature allowed the surcharge that the last one had caused. The example spent 17 BTC to pay 50, and six runs of one list took its rows from 195 sat to 12,543.

The wallet's guard did not help. It judged the fee at the moment of signing, which was still low, and not the limit, which is all that a signature binds.

## The options

Only the last was built. The fees follow from the formula, for a market of 195 sat and the default parameters.

| Default limit | Dearest row of a list of 50,000 | Why not |
|---|---|---|
| A multiple of the present fee | No bound | The bug. |
| The same, capped at ten times the market | 1,950 sat | The list still climbs to the cap, and stays there. It is paid no sooner, since Basalt's blocks bound that. |
| The present fee, less the surcharge of the account's own withdrawals | 390 sat, if it is alone | Two large payers outbid each other, and it takes a count that no route gives. |
| Twice the market's fee | 390 sat | Chosen. |

Twice the market lets 12,000 withdrawals into the queue. The price of the choice is that a stranger's backlog of that size holds up a default withdrawal, until payouts have shortened it.
Whoever is in a hurry names a limit.

## What a rerun offers

With a bounded default, a rerun that simply followed the market could no longer run away. We still cap it by the earlier signature, for two reasons.
A limit that the owner chose once should not be raised because a later command left the flag out. And a retry loop would otherwise ratchet every held row up to the peak of a spike.

We considered noting in the outbox whether a limit was chosen or was the default, so that only the first kind would bind. Another machine cannot know that, and the same command would then do two things.
We also considered signing the earlier limit again where it is higher. That would renew the runaway limits that release 0.4.0 left in outboxes, so a list signs the lower of the two, and shows the higher as the most that it can cost.
