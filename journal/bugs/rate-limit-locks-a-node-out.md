# One rate limit at a proxy locked a node out of Basalt

## How it showed

An independent test of the connector put a node behind a proxy that allowed ten calls a second. After a stop of 30 blocks the node read eight, and then none in 90 s and 1,774 calls.

## Cause

Only 503 counted as busy. After a 429 the node tried again in 200 ms, and first repeated the three calls that check a server, which used up the allowance. Any failure also dropped a rescan or the check of a reorg, so a long one could never end.

## Fix

A call that gets 429 is made again after 0.25, 0.5, 1 and 2 s, over REST too. An overload does not repeat the checks. Whatever no server has given twice in a row is asked for ever more slowly, down to about once a second. That pause is in the client, so no caller needs its own. A rescan or an inquiry goes on where it was unless the block is [gone](../kinds-of-failure.md).

## Cost

After an outage, a node notices up to a second later that Basalt is back.

## Tests

`narrow_links.rs` in `basalt-client`, and `a_reorg_is_followed_although_every_second_call_fails` in `books/tests/headers.rs`.
