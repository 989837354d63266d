# A repeated cursor kept the wallet reading for ever

## How it showed

An independent test put a cache before the node that left the cursor out of its key. `statement` and `payments` had each made about 600 calls for two pages when they were stopped.

## Cause

Each command had its own loop over pages. Some never checked the cursor, and others took one that did not advance for the end of the list.

## Fix

`wallet/pages.rs` has the one loop, which fails when a cursor comes again. It remembers the cursors, since some lists count up and others down. The feed has a cursor of another kind, and gives the same error.

## Cost

None.

## Tests

In `product/bad_node.rs`, `a_list_that_comes_back_to_an_earlier_page_fails_the_command` fails with release 0.2.0's programs, and passes now. The case that first showed it now holds, with and without its trigger.
