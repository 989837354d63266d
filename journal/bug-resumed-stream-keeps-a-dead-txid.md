# A resumed stream kept a dead txid

In an independent test, Basalt undid a payout while a client was disconnected, and another payout paid the withdrawal. The resumed stream did not report `paid` again.

## Cause

Only the connection remembered which payouts it had reported. The cursor held three counts.

## Fix

An event's id also names each reported payout that is not confirmed, by its first payment and a hash of its txid and height. The resumed stream starts with that memory, and rewinds as an open one does.

We rejected two fixes that would have kept the format.

- Repeating every unconfirmed `paid` at each resumption would repeat events with no reorg, which we promise not to do.
- A node could remember what it saw undone. But a cursor works at any node, and that one may never have seen the stale block.

## Cost

A client that parses ids must skip the new parts, and the Rust client of 0.2.0 falls back on an older cursor. A cursor of two numbers keeps its form, and so gets no correction.
Nor does a stream whose payout was undone after its sixth confirmation.

## Tests

`a_payment_that_basalt_mines_again_while_its_stream_is_closed_is_told_again`, and `a_resumed_stream_goes_back_to_the_first_payment_that_a_reorg_has_moved_and_no_further`.
