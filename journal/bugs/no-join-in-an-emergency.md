# Once an emergency payout was buried, no node could join

## How it showed

An independent test of the operator's tools lost two devices of five until the deadline, and wiped a follower. Every node still had the last snapshot, but none could prove it.

## Cause

A proof holds the headers from the buried payout's block back to the one that commits to a snapshot, and at most 12,000. An emergency begins some 80,000 blocks after the last snapshot.

## Fix

A peer whose snapshot is further back sends the last 12,000 headers, and the joiner asks again about the oldest. It does so only if no peer has sent a proof, and a page must be full, so a liar cannot lead it past the snapshot. Release 0.4.0 takes such a page for no answer.

An earlier payout could have served as the anchor instead. But it may lead only to an older snapshot, which nodes would then have to keep as well.

## What is left

A joiner needs all of Basalt's blocks since the snapshot, and keeps the headers of only the last 8,192 in a form that the books can go on from.

## Test

`a_snapshot_that_is_too_far_back_for_one_proof_is_reached_by_whole_pages` in `join/src/joiner.rs` has the joiner's side. `join/src/proof.rs` has the peer's, and `a_balance_can_be_proved_in_an_emergency`.

## Proofs of balances

Such a proof had the same bound, though its file and its check have none. Sending all 80,000 headers at once would have made one call cost the node 27 MB, for anyone who asks. So the route takes `from` and gives pages of 12,000. A client that does not ask for pages is refused as before, since an older wallet would call a part of a proof false.

The wallet takes up to a million headers. At first it did not bound their size, and an independent test made it hold a gigabyte, so it now stops at a page that it cannot decode. `the_headers_may_come_in_pages_as_in_an_emergency` is its side, with a proxy that cuts a real proof in two. No test runs a real emergency of that length.
