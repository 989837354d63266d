# A stream of deposits got its client's calls refused

## How it showed

An independent test of the system's limits suspected it from the code. We then opened `/events?deposits=` at a node with the default rate limit, for an account with 10,000 open deposits, and asked for one page of 1,000 blocks each second.
Without the stream all 20 calls were answered. With it, 9 of 20 got `rate_limited`, although the stream had nothing to report.

## Cause

At each block a stream reads every deposit that is not final, since a seal or a price can change any of them. It paid for that from the same allowance as its client's calls, and took each unit as soon as it was free.
A stream that catches up on the queue, and the stream of the deposit feed, did the same.

## Fix

Each address has a second allowance of the same size, from which all its streams pay. The same run then had all 20 calls answered.

## Cost

One address can now cause twice the work. The reading itself is unchanged. It takes 11 to 16 µs of the replica's thread for each deposit, in steps of 1,000, and the allowance holds it to 2,000 a second.
So with 100,000 open deposits a round takes 50 s, and a change that is not final can be reported that late. Saved deposits come from the log with every page, and do not wait for the round.
To skip a deposit, the node would have to know everything that its description depends on, and a mistake there would lose an event. We left that.

## Test

`a_stream_that_has_spent_all_it_may_waits_and_leaves_its_client_a_whole_burst_of_calls`, in `server/src/limits.rs`.
