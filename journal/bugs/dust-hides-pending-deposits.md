# Dust hid pending deposits from the feed's stream

## How it showed

An independent test of the clients found it on real processes. A stranger paid 4,000 outputs of 330 sat to an account, and twelve real deposits followed. The feed's stream showed only those of them that fell into its first page of pending deposits.

## Cause

The stream never followed `pending_next`.

## Fix

After a page with `pending_next`, the stream sends the rest of that list. A client can thus tell where each list starts. To send only the pages that have changed would have needed a new field.

## Cost

A list of several pages is sent again at each new seal or Basalt block. The client's rate limit pays for that.

## Tests

`the_feeds_stream_sends_every_pending_deposit_although_they_fill_several_pages`, in `crates/larkspur/tests/product/customers.rs`, fails with the programs of 0.2.0.

The first case now passes on real processes.
