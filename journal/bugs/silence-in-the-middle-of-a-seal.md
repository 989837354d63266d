# A quorum that was lost in the middle of a seal silenced every route

## How it showed

[Tests that killed devices](two-tests-raced-with-the-network.md) met it by chance. Every node said `not_ready` until the quorum returned, or until the deadline. Nobody could look up a payment that was long saved, and the wallet could make no request.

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

Two wrong answers are worse than a refusal, which is also what promise 187 describes. The silence stays.

## Two stories that look alike

`outages/mid_seal.rs` silences two of five devices after their prevotes. In one story they have died, and no seal exists. In the other they still listen, and complete it. All other nodes get nothing more from them in either.

We let a roll call count every word whose lock is on the node's best chain. `nodes_answer_although_the_quorum_has_died_in_the_middle_of_a_seal` then passed, and `no_node_answers_without_a_seal_that_only_the_silent_devices_have` failed with "it denies a seal".
Any rule acts alike in both, so no answer that depends on that seal can be given. The first story is expected to fail. Answers that do not depend on it are possible, but promise 187 says that every node refuses.

## Later

Nodes now [answer what is final](../needs.md#answers-while-a-seal-is-open).
