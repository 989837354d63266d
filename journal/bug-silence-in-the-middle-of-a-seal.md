# A quorum that was lost in the middle of a seal silenced every route

## How it showed

[Tests that killed devices](bug-two-tests-raced-with-the-network.md) met it by chance. Every node said `not_ready` until the quorum returned, or until the deadline. Nobody could look up a payment that was long saved, and the wallet could make no request.

## Cause

A roll call waits for the devices' open precommits, since that seal may exist out of the node's sight. Every route waited for it, although few answers depend on that seal.

## What we tried

If the precommitted blocks are on the node's best chain, the node lacks only the knowledge of how much of that chain is sealed. The routes that the wallet needs fell back on such a roll call, and each said which of its answers would be the same either way.
Those are quotes, references, signed requests, requests that are submitted or saved, and accounts with no unsaved change.

## What has no fix

A node cannot call a recorded request unsaved, or show an account that it has changed. The devices that it cannot reach may have told another client that it is saved. So an account gets one request, or one list, and then waits.
The other routes still refuse, and so do quotes to Taproot, since the open seal may seat a set.

## Why we undid it

Its own test passed on real processes. That let only the leader hear every prevote, so that the leader alone was locked. An independent attack then found three faults:

- The wallet still made no request, since it also lists the account's waiting requests.
- The fallback did not hold the node to the devices' Basalt height, so one node could call a payout buried and another then deny it.
- Unsaved changes that cancel out passed for none, so a node showed an older saved balance than another had.

Two wrong answers are worse than a refusal, which is also what promise 187 describes. The silence stays, and has no test that is expected to fail.
