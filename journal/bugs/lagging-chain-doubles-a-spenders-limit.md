# While the chain's time catches up, a spender takes twice its daily limit

**This is open.** An independent test of the core found it in release 0.4.0.

## How it showed

A network's plan said "now", and its nodes started a week later. A spender with a limit of 5 BTC then had 9.8 BTC paid on Basalt within 14 hours, in three runs of three. It could have gone on at that rate for a week.

## Cause

A spender's hours are counted in slots. After a late start, or an outage of all miners that Basalt's headers do not bear out, the miners play the missed slots at double speed. By reading, the week before a self-vote is halved in the same way, and `over_limit` can name a time in the past.

It is the same kind as the notice of an amendment that a lag shortens: a delay that protects money is counted in a time that can run fast.

## What would fix it

- A network with no block could start at the present. That mends the late start, and not the outage.
- The day could also have to pass in Basalt's blocks, which every header names. That mends both, and the amendment's notice too. It changes the state of a spender and so the snapshots, and a day would be longer whenever Basalt is slow.

We have built neither yet. The guide now says that the 24 hours are the chain's.

## Test

`what_a_spender_takes_after_an_outage_counts_against_its_limit_for_a_whole_day` in the simulation's `clocks.rs` is expected to fail.
