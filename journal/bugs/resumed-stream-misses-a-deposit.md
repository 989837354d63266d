# A resumed stream never reported a deposit that was saved while it caught up

An independent test of the clients resumed a stream behind 9,000 withdrawals, with `deposits_since` at the present height. A deposit was saved 4 s after the stream had opened, and got no event. It repeated, and the control without a cursor passed.

## Cause

A stream reports each credit that is sealed after it opened, whatever the deposit's height. But it took the time of opening from its first look at deposits, and that comes only after the withdrawals that its reader has missed. A joined node that put off deposits had the same gap.

## Fix

The stream already noted the sealed block at its opening, for its status events. The log of credits now goes by that block too. It costs nothing.

## Test

`a_stream_reports_a_deposit_that_is_saved_between_its_opening_and_its_first_look_at_deposits`.

## A lead that was no bug

A quiet stream does not move its place, so by reading it could fall below what a node has pruned, and end. That takes two weeks, and a node closes every connection after an hour.
