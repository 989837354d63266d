# Stuck transactions: paying again for what will never be mined

The rules in this entry have been deleted: [fee-limit](fee-limit.md) replaced them.

## The problem

A pending transaction holds its coins, and Basalt lets go of them only for a replacement that pays its whole fee again. We had one test
for "will it be mined?", its own rate against the market, and one rule for a sweep's fee, a band around the market. Both were too simple.

We knew because about one run in four of one random fault scenario ended with coins unswept. A reorg had undone a cheap deposit, the market
had risen since, and the sweep that spent it looked healthy and waited for ever. Reading the planner with that in mind gave more ways, listed in
[bugs.md](bugs/early-finds.md). They share one shape: the replacement is *smaller* than its rival, so the same fee is a rate that signers refuse.

## The options

These were argued on paper, and only the last was built.

| Option | Why not |
|---|---|
| Spend only buried coins | A reorg can still be deeper, and sweeps of fresh deposits would wait an hour. It does nothing about padding or dust. |
| Price every sweep for the fullest witness | It stops padding, and makes every recycle half as dear again. |
| Allow dust only a fifth of a sweep's inputs | What is dust depends on the market, so a rise undoes it. And much less dust would ever move. |
| Accept any fee that a stuck rival demands, as for payouts | A coordinator could underpay a full sweep, replace it with one coin, and repeat for each coin: 100,000 vB of fees a coin. |
| Let the sweep of the largest coin pay anything, with no rival in sight | A late deposit is often its address's only coin, and its owner would pay. |
| **Accept what a stuck rival demands, within two bounds** | |

A replacement that could be as large as its rival, were every seat signed, pays no more for each coin than the rival did, so any number of
those may go at once. A smaller one must start with the address's largest coin. All such sweeps conflict with each other, so Basalt itself
limits the waste to one a block, and signers still remember nothing. Largest first is also the order in which we want coins freed.

A payout is stuck by the same test, and a sweep can be among its rivals. Nobody looks for that sweep until Basalt or a signer has
refused the payout, so the usual path asks Basalt nothing more.

## Wrong guesses

We blamed the hostile device, since both failed runs had one. It could indeed block sweeps, in two ways, but neither was the cause.

## What is left

A stuck rival whose fee is more than the coins that remain cannot be replaced. They wait for the market to fall. So does an undone
handover whose next withdrawal takes so nearly all its coins that nothing is left to pay for the sweeps that hold them.

A payout that a hostile coordinator has padded or underpaid can still be pinned beyond its budget ([hostile-parties.md](hostile-parties.md)).
The script could forbid padding: count the members who signed and pass the count to `CHECKLOCKTIMEVERIFY`, so that the lock time commits to the
witness's size. That costs about 15 vB an input, cannot cover the emergency leaf, and does nothing about a market that rises by itself.
