# Clients misread a list of deposits that can start over

A review of [the change that lets that list start over](reorg-hides-a-deposit-from-its-list.md) suspected that the wallet would show deposits twice. Reading the client showed two more faults.

## Cause

The client appended every page, and took any cursor that did not descend for a loop. A list that starts over breaks both assumptions.

The new cursors also had a hash above their position, so near the tip they were in no order even without a reorg. From the second page on, the client could then fail. By its source, that of 0.2.0 would silently end the list there.

## Fix

A later entry of an output replaces the earlier one. A list may come back to an earlier page 20 times, but a page that leads to itself still fails at once.

Mending the client alone would have left the released one with short lists, so cursors descend again. The position now comes above the hash, and one bit keeps the order where the shortened height wraps around.

## Cost

The hash has 14 bits instead of 15, so one reorg in 16,384 goes unnoticed. When a list does start over, the client of 0.2.0 could still repeat deposits or stop early, until [a later fix](list-starts-over-for-released-clients.md).

## Tests

`a_list_of_deposits_that_starts_over_shows_each_once` failed before the fix. `each_cursor_of_a_list_is_below_the_one_before` covers the order.
