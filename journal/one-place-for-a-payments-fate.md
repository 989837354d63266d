# One place decides what became of a payment

## The problem

`withdraw`, `cancel`, `status` and the lists each worked out for themselves what had become of an earlier request. Most believed the node, whose mempool is lost at a restart, although a signature stays valid whoever forgets it.
An independent test of the wallet turned that into seven bugs, in which a payment was dropped, cancelled by mistake, or called unmade.

## The design

`wallet/fate.rs` gives each request one of five fates: known to the node, lost, expired, cancelled or replaced. It reads the account first and the requests afterwards, so one that is saved in between never seems dead.
`wallet/rivals.rs` applies one rule with it: no command pushes aside a request that a block may still record, by taking its nonce, its reference or its money. A lock on the outbox makes that hold for two commands at once. No call to a node is made under that lock.

## Options

These were weighed on paper, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| How to find the open requests | List the outbox, and read each request that has no `closed-…` or `ended-…` file. | An index by nonce and by reference. Old outboxes would need a conversion, and an old wallet that ran afterwards would leave holes in it. |
| How to keep a list's rows | One file for each batch of 500, written just before it is sent, and shrunk as rows end. | A file for each row takes three syncs a row. One file for the whole list would bind rows that an interrupted run never sent. |
| A lost request is in the way | Fail, and name it. | Sending it again. Its own command may have failed, and a payment must not go out as a side effect of another. A lost *cancellation* is sent again, since that pays nobody. |
| Two lost requests share a nonce, as 0.2.0 could leave them | A refused `cancel` notes that its request is unwanted, so that the other one can be cancelled. It stays open until then. | Refusing both for ever, or a flag. |
| The node calls a request invalid | It is given up, since its correction needs the same nonce. | Making the owner pay to cancel it. |

One guess was wrong. The first version looked for a reference's rivals at the node only before a new signature, so `resend` still pushed another machine's held payment aside. Its test caught that.

## Cost

Each payment lists the outbox twice, and makes about three more calls. The first command after the upgrade looks up every old request that the wallet never showed as saved, a thousand to a call, and so does the first one after a long list.
After a node has lost a request, the next payment without a reference fails until the owner resends or cancels that one. `--nonce` no longer replaces a held request.

## What it cannot do

Two machines whose nodes have not seen each other's requests can give one nonce or reference to two payments. Both commands succeed, and one is paid. `--wait` shows which.

## The test of the kind

`product/machines.rs` plays 70 seeded commands on three machines, through a proxy that loses calls and answers, and restarts every node ten times. It then delivers all that was ever signed, and holds each exit code and each final word against the chains.

Its first version passed with the programs of 0.2.0 too. It blamed the wallet only for an order that ended unpaid, and the later reruns paid nearly all of them. It now fails as soon as one machine succeeds with two rivals, and the old programs do fail it.

## Checked independently

An independent test of this change found these faults, each on real processes. All are repaired, and all but the last have a test in `product/fates.rs`.

| What happened | The repair |
|---|---|
| A lost cancellation was sent again ahead of *another* payment with its nonce, and killed it. | The outbox notes which request the owner asked to cancel. |
| A payment with a nonce far ahead kept its money for ever, since no block reaches its cancellation. | No money is set aside for a lost request that its owner has asked to cancel, or for one whose nonce the node calls too far. |
| `status` called a request dead without naming its twin, which only the outbox held. | The look for a twin asks both. |
| `pay` took the reference or the money of a payment that was made while it asked for assent. | Every command checks, under the lock, what others have filed since it looked (`wallet/leeway.rs`). A single payment then starts again, and a list fails. |
| Two commands at once both spent the same money, in 12 of 24 tries. | The same check. |
| A refused advertisement blocked the corrected one, for a key with no money to cancel it. | Advertisements are no rivals, and one that is refused for its funds is given up. |
| `pay` displaced a held payment with a row's old nonce, and `submit` spent a held payment's money. | Both make the checks that `withdraw` does. |
| At a node of release 0.2.0, the new wallet did not find a watch, and bought it again. | It also asks for the watch at the present price. |

The first two, the advertisement and the watch were made by this change. The same test ran 2,159 commands from three machines under faults, in which nothing was paid twice, or paid after it was called cancelled. It also upgraded stores and outboxes of both releases.
It found that one of the restaged tests in `product/reruns.rs` no longer met a cancellation that was not saved yet, which is restored.
