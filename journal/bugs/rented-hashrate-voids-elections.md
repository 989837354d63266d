# Hashrate that is rented for one epoch voids elections for good

## How it showed

We noted it when we [designed the election](../election.md#what-is-left). In `elections_resume_although_a_stranger_that_mined_for_one_epoch_holds_the_baton`, a miner wins over two thirds of the weight, takes the baton and stops mining.
Twenty elections in a row are then void and renew it, although every pool with a seat votes. That test is expected to fail.

## Cause

The rented epoch raises the usual rate, and only that election's winners can vote it down.

## What we tried

Taking the second best election as the usual rate [had failed](../stops-that-stay.md#repairs-that-we-built-and-dropped), because it ignored real growth at once. So we built a far narrower rule.
The usual rate leaves out the voters' own election only after 28 days, and only if every election since then, at least four, would have been valid without it. A lone miner's slow fork cannot meet that.

The expected failure then passed. So did the chain's other tests in `turnout.rs`, `votes.rs` and `healing.rs`, and the five that run by default in the simulation's `rigging.rs`.

So we wrote an attack on it. The rate is voted down to a half, and the hashrate comes back for one election. For four weeks the chain then shows only 45% of it, as it would if the devices kept the pools' other blocks out. No member's node votes, since each misses its own tickets.
Our first run rigged the election after the fourteenth slow one, and gained nothing. We then rigged the first to close after the 28 days, and a miner with 19% of the hashrate was elected with 39% of the weight. Under the present rule that election is void.

That breaks [the bound on theft](../../docs/security.md#the-election), so we dropped the rule. We staged the slow weeks by mining less, and did not play how the devices would cause them.

## Why it stays

On the chain, winners who have left look just like winners whose blocks are kept out. Only their own nodes know which it is, and here those hold two thirds of the vote. The same goes for a miner that orphans the members' blocks, for which we built nothing.
A renter with that weight could also refuse to attest any seating, whatever the rule on elections.
