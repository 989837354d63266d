# Bug 21: strangers' gossip had no limit in total

## How it showed

Two hundred peers that gossiped false announcements, each within its own rate limit, made a device use 1.8 GB, and could stop seals while they lasted.

## Cause

Each peer had a rate limit and 4 MiB of room in the queue for validation. Identities are free, so neither bounded anything, and the signers' blocks waited in the same queue.

## Fix

All peers that a node knows neither from its settings nor as signers now share one limit, on every kind of node (`protocols/gossip_pace.rs`). It is 10 MB or 25,000 frames and
ids a second, and 64 messages or 4 MiB waiting to be validated. A frame waits before gossipsub sees it, and its stream is not read meanwhile, so nothing is dropped and later
mistaken for a duplicate.

While the strangers are within the limit, none waits. Beyond it each waits in proportion to what it sends. Equal turns would have let a few senders of large frames starve
the honest peers of a plain node, which are all strangers to it.

## Cost

A node cannot take more gossip than that from peers that it does not know. During a flood their blocks arrive later, and a signer's do not wait for the pace.

## Tests

`a_crowd_that_gossips_false_announcements_stays_within_the_budget` floods a real device while it pays a withdrawal. Its peak went from 31 to 126 MiB, and the test fails with the
build before the fix. `a_crowd_gets_ten_megabytes_a_second_in_all_and_hardly_slows_a_modest_peer` tests the sharing on a simulated clock.

## Checked independently

The fix held against a reading of the pace and of the permits, in which we looked for a way to keep a place for validation for ever. The crowd's test passed on an overloaded
machine, with a growth of 94 MiB. No new attack was run.
