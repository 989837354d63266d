# Each reference once, by a rule of the chain

## The problem

Release 0.1.0 recorded a reference as often as it was signed. "Once" rested on a rule for clients: look the reference up, and sign only under the account's first unsaved nonce, which any earlier try would have taken too.
That is sound only if every earlier try followed the same rule, and our guide also told exchanges to hand out nonces from a database.

A script queued 2,000 withdrawals behind a nonce 0 that was refused or underpriced, and restarted the client's node. The node's mempool was now empty, so it said that the last reference was unused and that nonce 0 was free.
The client signed that payment under nonce 0. This also released the queue at every other node, with the first try at its end. Eight of ten runs paid twice.

No answer of a node can repair this, because a signed request can lie anywhere for any time. Only the chain sees both tries.

## What happens to the second try

A block with the extension may not repeat an account's reference. That leaves the nonce of the second try, behind which the account's later requests wait.

| Option | |
|---|---|
| Leave it unrecorded. | The queue stops until the client cancels a nonce that it has, by assumption, forgotten. |
| Record it as signed, and let it do nothing. | Every reader of blocks would need the state to know which withdrawals count. A body alone could no longer number them, and the old id would look saved. |
| Apply the rule only to a new kind of request. | This was the first design. Today's clients would have kept the bug. |
| **Record it under a tag that says "duplicate".** | The body stays readable by itself. Validation checks the tag both ways, so a producer cannot use it to cancel a request. |

A duplicate has an id of its own, or a client that polls would take it for paid. It pays a cancellation's fee, since every node stores it. Its sender is told `final` only once the nonce is sealed, because to a released client
that word means "sign under the next nonce".

## Named requests

With that rule, a request that has a reference needs no nonce. Without one it waits for nothing, and workers need share nothing. But a nonce also let the owner kill a request that had been refused, by using the nonce for the next payment.
A refused named request would stay valid for ever, and be paid whenever the account was next funded. So it signs a last height.

The height lies outside the id, as the maximum fee does, so two workers that read different tips still sign the same request. The price is that `expired` speaks for one signature only, and so is not `final`.
The reference never expires, since a late retry would then pay twice. Each takes a row of 48 bytes, which the release already wrote.

## Where the used references are kept

The state of each branch lies in memory, and the references of years do not fit there. The release had an index on disk with the height of each first use on the best chain. We read it for the blocks that a branch shares with that chain,
and keep a small set for the branch's own blocks. So the store needed no migration, and the references from before the upgrade count at once. A list in each block's delta would have needed one.
A property test grows random forks, with restarts and settlements, and compares each verdict with the block's ancestors.

## The mempool

Nonces gave each account a queue, against which its balance was counted. Named requests now follow that queue in the order of their arrival. One that is held by its fee reserves nothing against those that are ready,
or it would block them. Held ones do count against each other, or one balance could back any number.

We first missed that expiry opens a flood of its own. A request with too low a fee and a last height just above the tip was gossiped, paid nothing, and left at the next block, which freed the balance for another.
That is up to 20,000 free messages a block, where nonces allow as many in a day. Such a request is now kept, but not gossiped unless it lasts half a day. Refusing it would have been simpler, but the fee may fall in time.
It still spreads by rebroadcast, and so does a new version with a shorter life. Rebroadcasts have a fixed rate.

## Two smaller faults

An account said `held_up: false` while 189 requests waited behind a refused nonce, because it looked only at a next request that was present. It now names the nonce and the cause.

An account's history had only the fees of withdrawals. Blocks state only the sum of their fees, so the index works out each fee again, and an index that the release wrote is read again from genesis.
We put the fee on each entry. Separate entries for fees would have made old clients count a withdrawal's fee twice.

## Results

| The script, on nine real nodes at 60× | Runs | The node had forgotten the first try | Of those, paid once |
|---|---|---|---|
| By the release's rule for clients | 16 | 13 | 13 |
| By the wallet | 12 | 11 | 11 |

In the other runs a peer had already sent the queue back. The client then found its first try and made no second, and that try still waited behind nonce 0.

In the simulation, half of all payments now have a reference, and users sign them again at other nodes, by name or under new nonces. Seeds 0 to 47 passed.
A run of the promise check through a split, kills and wipes recorded 41 named requests and 24 duplicates, and found no wrong refusal among 2,303. It caught each of five faults that we planted against the new rules.

## Attacked independently

The rules were read by someone who did not write them, with four aims: to pay a reference twice, to revive an expired request, to flood on one balance, and to get a false final error. That covered the chain, reorgs, the mempool, the routes, released wallet files, lists and cold keys.
The chain's rule held. The wallet's cancellation broke in two ways, and each has a test that failed.

- **`cancel --reference` cancelled only a nonce,** if the node held the request under one. It said that the request would never be paid, and another machine then paid the reference. An exchange that had refunded its customer would have paid twice.
  The command now frees that nonce and also makes a named cancellation, whose outcome it reports. One cancellation with both the nonce and the reference would cost 100 sat less, but it could wait behind a gap, and no node would call the request cancelled.
- **`cancel ID` succeeded although another signature had already paid the reference.** It still frees the nonce, and now fails with the id of that other request.

The guide had the same gap. It let a client refund after any cancellation, or after `expired`, although a request with a nonce never expires.

Two smaller things were found by reading. Both were later reproduced and fixed.

- A version with a higher fee and an earlier last height displaced one that lasted longer, and when it expired the node had neither. Refusing the shorter one would have refused a repricing by a worker that had read an older tip.
  So the mempool keeps the longest-lived signature beside the best offer. On disk there is one row for each reference, and it now keeps the one that lasts longer, since that can still be repriced.
- Funded requests whose last height was the next block were gossiped, and those that the block had no room for cost nothing. That gave 25 messages for the fee of one. A request is now gossiped only if it outlasts the full blocks that are already waiting.
  By our count that leaves about two for the fee of one.
