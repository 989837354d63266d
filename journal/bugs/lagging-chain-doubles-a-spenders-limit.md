# While the chain's time catches up, a spender takes twice its daily limit

An independent test of the core found it in release 0.4.0.

## How it showed

A network's plan said "now", and its nodes started a week later. A spender with a limit of 5 BTC then had 9.8 BTC paid on Basalt within 14 hours, in three runs of three. It could have gone on at that rate for a week.

## Cause

A spender's hours are counted in slots. After a late start, or an outage of all miners that Basalt's headers do not bear out, the miners play the missed slots at double speed. By reading, the week before a self-vote is halved in the same way, and `over_limit` can name a time in the past.

It is the same kind as the notice of an amendment that a lag shortens: a delay that protects money is counted in a time that can run fast.

## Fix

Honest miners record no request of a spender until they have caught up. [The options, the cost and what a hostile miner can still do](../delays-in-a-lag.md) have a file of their own.

## Tests

`what_a_spender_takes_after_an_outage_counts_against_its_limit_for_a_whole_day` was expected to fail, and passes with the same assertion. It now has an outage of 110 s, since the request must wait for the lag to end and the simulation would take too long over an hour.
`a_spender_takes_nothing_and_is_told_why_while_the_chain_is_far_behind` keeps the hour. `while_the_chains_time_lags_a_spenders_request_waits_and_the_owners_does_not` tests the chain alone.
