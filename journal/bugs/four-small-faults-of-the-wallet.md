# Four small faults of the wallet

## How it showed

Independent tests showed each on the real programs.

1. A node that gave a new cursor with every empty page kept three commands paging for ever.
2. One row from before a pruning node's blocks stopped a whole list.
3. `sign` and `submit` counted a doubled file's payments twice, although they were paid once.
4. A recorded request was called "only submitted".

## Cause

1. Only a repeated cursor was noticed, in two separate loops.
2. The row's error was the list's.
3. They counted entries and not references.
4. One sentence served every state that is not saved.

## Fix

1. Both loops share `api::Trail`, which gives up after 500 pages in a row that bring nothing new.
2. That row is `unknown`, the others are paid, and the command fails.
3. A repeated entry is dropped, and a reference with two meanings is refused.
4. Each state has its sentence.

## Tests

`a_list_whose_every_page_has_a_new_cursor_and_nothing_else_is_given_up`, `a_node_that_prunes_says_so_on_every_route_and_still_serves_a_wallet`,
`a_file_that_has_each_payment_twice_is_shown_signed_and_reported_as_it_is_paid` and `a_request_that_a_block_has_recorded_is_not_called_submitted`.
