# One event id stalled a node's public port

An independent test of the API's bad input found it in release 0.4.0.

## How it showed

After 2,600 payouts, one client that kept to its rate limit made another's `/status` take 3 to 21 s.

## Cause

An event id names some payouts, and a node completes that locator in steps that double with each payout's age. An id whose payouts were out of order rewound the count of paid withdrawals below the oldest of them. Every age was then zero, so the node read every payout ever made, and thinned that list out in quadratic time.

## Fix

Ages are counted from the higher of that count and the oldest named payout. The steps then double whatever the id says, so a call reads fewer than 140 payouts.

We first meant to refuse an id whose payouts do not rise. But a true id can be like that: in an emergency the count can fall below a payout that still stands, and the next one is then named after it. A client with such an id could never have resumed.

## Test

`an_id_whose_payouts_are_out_of_order_makes_the_node_read_only_a_few` in `server/src/stream_position/tests.rs`.
