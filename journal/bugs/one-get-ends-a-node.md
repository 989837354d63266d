# One GET ended any node that had the index

A review of release 0.4.0 found it by searching the shipping crates for bare subtraction, and showed it on real processes. Release 0.3.0 has it too.

## How it showed

An account sent two withdrawals that their fee limit held, so they cost nothing. Their ids agreed in 26 bits, which takes about 10,000 hashes. `GET /accounts/{key}/requests?limit=1` then ended the node. The requests are gossiped, so one pair served for every node, devices included.

## Cause

No cursor can point between two requests that share a position, so a page takes both. The next line computed the room that was left as 1 − 2. Release builds check overflow, and the read ran on the replica's thread, whose panic ends the process.

## Fix

There are three layers, since the slip itself is the least of it.

- The subtraction saturates.
- `server` denies `clippy::arithmetic_side_effects` and `clippy::indexing_slicing`. That listed 69 lines. Ten were sums of `Sats` or `Millis`, which saturate, and eight index the OpenAPI document at the start. The others were rewritten. We found no second one that a client can reach.
- A read that panics fails its own call with status 500, and is logged. The lints do not cover the crates that a view calls, and this does.

We did not contain the calls that change the replica, or the index's step. What they left half done would go on being used, so a restart is the safe outcome there. Nor is the shared status contained, which takes nothing from a client.

## Tests

`a_page_of_one_holds_both_waiting_requests_that_share_its_position` in `node/paging.rs`, and `a_read_that_panics_fails_only_its_own_call` in `server/src/error.rs`.
