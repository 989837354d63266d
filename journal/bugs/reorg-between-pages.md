# A reorg between two pages hid requests

An independent test of the API read 100 of an account's 150 requests, healed a split, and read on. The list ended without the other 50.

## Cause

The cursor was a position in the chain, and we had assumed that a request only moves down. A reorg moves it up, to the mempool or a higher block.

## Fix

Above the sealed block, the cursor also has 17 bits of a hash of the highest block that the reader has yet to finish. If that block has left the best chain, the list starts over.
Ordering the unsaved requests by id would have needed no hash, but the list is documented as newest first, and the wallet relies on the mempool's coming first.

`/withdrawals` and `/blocks` go by number and skip none. We first left the list of deposits alone, and [mended it later](reorg-hides-a-deposit-from-its-list.md).

## Cost

Requests repeat after a reorg. A cursor must fit a JavaScript number, so one such reorg in 131,072 goes unnoticed, and a page can exceed its limit if waiting requests share the first 26 bits of their ids.

## Test

`an_accounts_requests_are_all_listed_although_a_reorg_records_them_higher_between_two_pages`.
