# A node that was upgraded a second time waited for a Basalt block

## How it showed

Two independent tests had a node see a reorg, go back to release 0.3.0 for a block, and upgrade again. At Basalt's tip it said that it was behind, and signed nothing until the next block.

## Cause

The work of a reorg's winner was forgotten in memory once the books had matched it, but its row stayed. Release 0.3.0 stores no headers, so the next start found no work to compare the row with, and took it for unmatched.

## Fix

The row is deleted once it is matched. One that release 0.4.0 has left is ignored when the books' tip has no header. The winner's height still counts then.

## Test

`an_old_reorg_is_forgotten_by_a_node_that_has_gone_back_to_a_release_without_headers` in `books/tests/headers.rs`.
