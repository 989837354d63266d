# A resumed stream kept a dead txid

In an independent test, Basalt undid a payout while a client was disconnected, and another payout paid the withdrawal. The resumed stream did not report `paid` again.

## Cause

Only the connection remembered which payouts it had reported. The cursor held three counts.

## Fix

An event's id also names each reported payout that is not confirmed, by its first payment and a hash of its txid and height. The resumed stream starts with that memory, and rewinds as an open one does.

That left out a cursor of two numbers, which [then](resumed-stream-repeats-payments.md#cursors-of-two-numbers) kept its form, and a payout that is undone after its sixth confirmation. An independent test of the fix showed the first.
So a node now also stores which withdrawals each undone block had paid. If no payout in a cursor is still mined, and its counts could have come from such a block, the stream goes back to that block's first payment.
We had rejected this at first, because it does not serve at every node. It does serve clients that build their cursors from counts.

## What stays open

A node that never read the block gets the same counts from a client that heard of it and from one that did not. It must repeat events for the first and not for the second, so no fix keeps the cursor's form.
We tried naming the last payout in every id. No id after a payment was then plain counts, which is all that the Rust client of 0.2.0 can resume from, and a client that keeps only the counts gained nothing. Repeating every `paid` at each resumption would break promise 36 with no reorg.
`a_node_that_never_read_the_undone_block_corrects_a_cursor_of_counts_alone` is expected to fail.

## Cost

A client that parses ids of three counts must skip the new parts, and the Rust client of 0.2.0 falls back on an older cursor.
Counts do not show whether their client has had the correction, so it comes again at each resumption until a later withdrawal is paid. The judge of promise 36 would count that as a repeat, so an id of three counts names its last payout meanwhile. The store has a new table, `undone_payouts`.

## Tests

`a_payment_that_basalt_mines_again_while_its_stream_is_closed_is_told_again`, and `a_resumed_stream_goes_back_to_the_first_payment_that_a_reorg_has_moved_and_no_further`.
`a_resumed_stream_corrects_a_payment_that_was_undone_after_it_was_confirmed` and `a_stream_that_is_resumed_from_two_numbers_corrects_an_undone_payment` were expected to fail. They now pass, at a node that has read the undone blocks.
