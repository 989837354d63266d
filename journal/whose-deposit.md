# Whose a deposit was

## The problem

A credit names only an account. A sealed sighting says which customer paid, but consensus does not check it, so each node must judge it. Release 0.2.0 did that at each read: it took the payment's row, which named the block of Basalt's best chain that held it, and looked for a sealed sighting with that very height.
So the answer changed when a reorg moved the payment, and a node that had never seen the old block gave another. The entry was also called final as soon as its credit was sealed. Six bugs had those two causes, and [the index](bugs/README.md) lists them.

## The rules

1. **A sighting attributes a payment if the transaction with that txid has that output.** Its height does not count. We call a sighting without its height a *claim*. The feed lists the customer at the later of the credit and the first true claim.
2. **A node that cannot tell says so.** If a saved payment has claims and the node does not know the payment, the feed ends before it, and the node *traces* it by its txid.
3. **An entry is provisional, and so not final, until its sighting is sealed,** in every state.
4. **A signer keeps the terms of a forward** whose payments it does not know, and syncs them before it signs. Once the forward is mined, it traces those payments and offers their sightings.
5. **Every node keeps the transactions that paid into an undone forward,** as it already kept the forward, and serves them to its peers.

## The options

The rejected ones were argued, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What makes a sighting true? | Its txid. | "True on any branch" depends on which branches a node has seen. "True on the branch of its credit" is the same everywhere, but a peer can prove a transaction by its txid, and not its height. A node whose server lacks the stale blocks could then never answer. |
| How does a node find a transaction? | It reads blocks downwards from the forward. The payment is usually in the block before. | `getrawtransaction` needs an index that we do not ask of operators. Peers would have to keep every payment's transaction. |
| When does it look? | When an answer lacks the payment. | A trigger at each event that can create the need takes three triggers and a migration, and one that is missed stops a feed for good. With the read as the trigger, the code that refuses is the code that asks. |
| Who keeps an announced payment? | The signers, from the terms that they sign. | Every node could keep what its pool has confirmed. But a signer need not have the payment in its pool, and a UTXO's confirmations do not name its block while the server is ahead of the node. |
| Is a coordinator's word taken? | No. It is a lead for a trace. | The customer number is no part of a forward's txid, so a coordinator can have false terms signed for the very transaction that is mined later. |
| Is a forwarded entry provisional at a node that shows only nulls? | Yes. | All that it shows would survive. But the flag would go from false to true when the node hears of the payment. |
| Which height does an undone deposit show? | That of its last true claim before the rewind, or else of its first. One with a memo shows its credit's. | The height on the best chain changes when it is mined again. The first claim's is wrong after any earlier reorg of one block. |
| How is a store of 0.2.0 mended? | The feed reads all sealed blocks again. That writes the claims and the missing rows, and moves no cursor. | Mending inside the migration would hold every row in memory until its one sync. |

We first meant to judge every claim as soon as it is sealed. That cannot be done: a false claim may name a transaction that never existed, and nothing proves that. Only a claim about a forwarded payment is sure to name a real one.

## What it costs

- The store has version 6. Each sealed sighting of a payment takes about 190 bytes more, true or false.
- After the upgrade a node reads all sealed blocks once, as a new node does. Until its feed has reached a cursor, it answers `not_ready` there.
- A saved deposit becomes final only with its sighting. That is usually sealed 50 minutes before the credit. After a burst of over 15,000 payments, or behind a backlog of old ones, it is later.
- A signer syncs its store once for each forward with payments that it does not know, and may read one block again. It keeps at most 32 forwards of each coordinator, or 2.6 MB. Each counts as 100 ms of the work that a coordinator may cause, so a hostile one gets about ten syncs a second.
- After a deep reorg, every node stores the transactions of the undone payments, and reads back to the oldest of them once.

## What stays open

- A payment whose customer 0.2.0 had already lost stays `unattributed`, and is now provisional, until its owner announces it with the right number. Nothing that survives names that customer.
- A deposit that release 0.1.0 credited stays final, as that release said. Its `paid` and `epoch` can be null at a new node until its sighting is sealed. It has no customer.
- Release 0.2.0 kept no transactions of undone payments. If no Basalt server has those stale blocks any more, a new node needs [the word of five devices](bugs/feed-stuck-at-an-old-undone-payment.md).
- A miner can give an undone deposit a false `basalt_height`, by a claim that is true in all else.
- A client whose cursor lay between an `unattributed` entry and its `saved` one during the upgrade can miss the customer, if a reorg had moved that payment. The mended feed names the customer in the first entry, and has no second. The changelog gives the step.

## The test of the kind

`crates/cosign/tests/custody/deposit_faults.rs` plays seeded trials of payments, false and late sightings, crashes, wipes with and without stale blocks, and reorgs of up to 20 blocks with double spends. It asks four nodes five times a second, and holds each feed and final entry against all that any node has said.
At the end every saved deposit must be listed once with its true customer, the feed must add up to the balance, and a new node must agree. All twelve seeds failed with the earlier code. The simulation now compares all nodes' feeds at the end of each run too.

The other 228 seeds are an ignored test, which passed once then, and again at 6dbef38f.

## Checked independently

A tester attacked the change on real processes, and found three faults. Each has its file: [an announcement mended no old payment](bugs/announcement-mends-no-forwarded-payment.md), [the wallet's wait ended on an old deposit](bugs/wait-ends-on-a-provisional-deposit.md),
and [a deposit with a memo lost what it had paid](bugs/memo-deposit-loses-what-it-paid.md).

Three runs of random payments, reorgs, kills and wipes on nine nodes showed no other fault. Nor did a burst with a wipe and a deep reorg, after which a new node had to get the payments from its peers. The tester did not see a wrong feed of 0.2.0 mended on real processes.

The tester also noted that the promise check judged only final entries, so that saved provisional ones had slipped out of it. It now judges both.
