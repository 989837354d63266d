# Bug 30: `Larkspur-Seen` was lost between runs of the wallet, and after an event

## How it showed

One wallet command said `saved`, and the next, at a node that had just been cut off, said that the withdrawal was not. A client that had the event `saved` from a stream was sent back in the same way.

## Cause

The heights lived in the client's memory, and a stream has its headers only when it opens.

## Fix

Each event repeats the heights in a comment, which older clients ignore. `api::Client` and the example read it.

The wallet has its client keep the heights in a file for each network. The file is written before an answer is used, so a command that is interrupted has shown nothing newer.
`reclaim` does without it, since a node that is behind is good enough there.

## Cost

Each command makes one more call, and syncs a small file whenever the heights rise. A wallet now refuses a node that is behind on Basalt, where it could earlier still send a request.
A dishonest node can overstate the heights, and the file must then be deleted.

## Tests

`a_wallet_that_was_told_saved_…` and `nor_does_a_client_that_was_told_saved_by_its_event_stream` in `product/bad_node.rs` failed before the fix. They check the header that the next node
receives, which needs no race with a partition. `node/lagging.rs` shows what a node does with that header.

## Checked independently

The code was read, and no fault was found. The two tests check the header that the next node receives, and `node/lagging.rs` checks that a node which is behind it does not answer. Together they are as strict as a partition, and depend on no race.
