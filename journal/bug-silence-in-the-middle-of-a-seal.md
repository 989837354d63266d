# A quorum that was lost in the middle of a seal silenced every route

## How it showed

[Tests that killed devices](bug-two-tests-raced-with-the-network.md) met it by chance. Every node said `not_ready` until the quorum returned, or until the deadline. Nobody could look up a payment that was long saved, and the wallet could make no request.

## Cause

A roll call waits for the devices' open precommits, since that seal may exist out of the node's sight. Every route waited for it, although few answers depend on that seal.

## Fix

If the precommitted blocks are on the node's best chain, the node lacks only the knowledge of how much of that chain is sealed. The routes that the wallet needs now fall back on such a roll call, and each says which of its answers would be the same either way.
Those are quotes, references, signed requests, requests that are submitted or saved, and accounts with no unsaved change.

## What has no fix

A node cannot call a recorded request unsaved, or show an account that it has changed. The devices that it cannot reach may have told another client that it is saved. So an account gets one request, or one list, and then waits.
The other routes still refuse, and so do quotes to Taproot, since the open seal may seat a set.

## Cost

Each such answer takes a snapshot of its own, on the replica's thread. Its `Larkspur-Seen` may be lower than another node's.

## Tests

`a_client_can_see_what_is_saved_and_make_a_request_but_is_not_told_that_one_is_unsaved` runs real processes. It lets only the leader hear every prevote, so that the leader alone is locked.
