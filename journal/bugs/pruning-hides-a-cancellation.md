# A node that prunes hid a cancellation that it had kept

## How it showed

The first run of the promise check with nodes that prune broke promise 77. Of 300 answers to a request whose cancellation was saved, 13 were `pruned`. Those cancellations were seconds old.
`pruned` is not final, so no money was at risk. But a client with only that node never learned that it could refund the order.

## Cause

A node that lacks old blocks never said `nonce_used`, since one of them may record that very request. The rule did not ask whether a block that it has shows where the nonce went.

## Fix

It says `nonce_used` with `"cancelled": true` if it has the sealed cancellation. That also holds while a node that has joined is fetching its old blocks.

We could have excused `pruned` in the judge, since a remark on the promise already named it. But such a remark excuses nothing, and the node had the answer.

## What is left

A nonce that went to another payment still gets `pruned`, even if that block is kept. The store has no index by nonce.

## Test

`a_node_that_prunes_says_so_on_every_route_and_still_serves_a_wallet` now cancels a nonce at the node that prunes.
