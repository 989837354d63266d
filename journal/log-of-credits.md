# The feed is the log of credits

## The problem

Up to release 0.3.0 a credit named only an account and a forward's output. Whose payment it was travelled as a sighting, which consensus did not check.
Every node rebuilt the answer from old Basalt blocks, and each hole in that had got a file: hearsay, claims, traces, guesses, signed terms and undone
transactions ([whose-deposit](whose-deposit.md)). Three open bugs had this one cause. A saved deposit was not final while its sighting was late, and a node
answered `not_ready` if its server lacked an old block, or if everybody had lost the blocks of a deep reorg. No node could have started from a snapshot.

Under version 3 a credit names its payment, its address and what was paid. This entry is about what a node makes of that.

## The decision

There are two kinds of answer. A final one is a row of `deposits/src/credits.rs`, which reads only sealed blocks. Any other is the node's own view, is called
`provisional`, and is never a reason to refuse. So `reclaimed` and `lost` are no longer final. They could be for a node that has read all of Basalt, but not
for one that has started from a snapshot, and a flag that depends on the node is worse than none.

The index takes blocks in any order, because a row depends on nothing but its block and two tables of the state: the undone credits, and what credits
repaid. Whether a credit is a repeat is therefore asked of the chain, and not of the earlier rows. The index starts at the sealed block and grows both
ways. An upgraded store, a wiped node and a node with a snapshot all take that one path, and there is no migration.

## Options

| Question | Option | Why |
|---|---|---|
| Where does a saved deposit stand in an account's list? | At its payment's height, if the node knows that | Lost. A wiped node knows only the last week's payments, so a reader who changed nodes could miss a final entry. |
| | At the payment's height until it is saved, and then at the forward's | Lost. It would move up past a reader six blocks deep, where no cursor notices. |
| | At both | Lost. Every list would have each deposit twice. |
| | At the forward's height from the moment that is mined | Chosen. Every node agrees, and only a deposit that was not in the vault when the list began can be missed. |
| Does a credit state the payment's height? | Yes, in the memo | Lost. Signers cannot check it, and a reorg changes it. |
| What of a deposit with a memo? | Leave it to the old code | Lost. A stranger's dust with a memo would have put an exchange's feed back on old Basalt blocks. Its credit now names its payment too. |
| Which answers wait for the old code? | All, on a network that was amended | Lost. The amendment would have cured nothing. |
| | Those about an account with an old credit or sighting at or after the cursor | Chosen. It costs one row for each such account. |
| How is a customer's list found? | Filter the account's list | Lost. A page reads 4,000 rows, so five years of an exchange would take 9,000 calls. |
| | A second list in the same table, under a digest of the account and the number | Chosen. An address is a filter on that. An old store is listed once at its first start. |
| Is the old code rewritten? | One search by txid in place of the judge, the traces and the stale blocks | Not built. It might save 600 lines, but it must give exactly the answers that 0.3.0 has called final, and only the old tests know all of those. |

## What was deleted, and what it costs

| What | Lines | Cost |
|---|---:|---|
| Peers' copies of unsealed watches | about 250 | An address is safe only once `copied` is true. The copies had narrowed that window, and never closed it. |
| Refusing for five seconds after each block | about 50 | A node may say `not_found` of a payment that another shows as provisional. |
| Following a cursor's undone branch | about 170 | A list starts over after a reorg at its cursor. Clients had to allow for that already. |
| Tracing a client's guesses at a forwarded payment | about 170 | If every node and every signer has forgotten an older set's payment, its address must be watched again within a week. The entry names the output, so Basalt shows the owner whose it was in any case. |
| A cache for replaying old credits, and a repair of 0.2.0's expired watches | about 110 | Old history replays more slowly. That was not measured. |

Passing undone transactions between peers was kept. Without it, replacing every machine after a deep reorg would lose customers that had been called final.

## Size

The count is of whole lines, comments and tests within a file included. At 88e561aa it is 8,193: `cosign/src/deposits`, `cosign/src/status/{deposits*,feed}.rs`,
`cosign/src/custody/deposit*.rs`, the relays `keepers`, `offers` and `undone`, and the node's routes, views, stream and sponsor for deposits. Now it is the `deposits` crate,
the same files at their new places, the two steps in `upgrade`, and the glue that the split of the crates added.

| Part | Lines |
|---|---:|
| The crate, without `released` | 3,427 |
| `released` | 2,121 |
| In other crates | 2,649 |
| All | 8,197 |

About 75 lines of shorthands that only tests still call have moved to `custody/src/testing`, and are not counted.

## Wrong guesses

- We expected the redesign to shrink the code by itself. It first grew it to 8,694 lines, because the old sets need nearly all that they had, and the new index comes on top.
  The gain is in what a reader may skip.
- `watched` was first to mean "sealed", which would have kept 0.3.0's clients safe by making them announce. But clients use it to learn that their own node looks, so it keeps its meaning.
- The seeded test first demanded that all withdrawals be paid after each reorg too. One seed failed that after a reorg of 43 blocks. It had recovered, and was paying what the reorg had undone at
  30 a block when the time ran out. That is no promise of the feed's, so the test now demands it only before those reorgs.

## Evidence

`sim::compare_feeds` plays the usual faults with double spends, and then two reorgs of any depth, each followed by a wipe at a server without stale blocks. Half its seeds begin under
version 3, and half are amended to it. Every feed is held against all that any node has said, and at the end against the sealed blocks.

Seeds 4 to 51 were run once, and passed with 3,276 entries saved by their credits, 1,128 saved otherwise and 2,139 repeated. With `is_repeat` made false, all of seeds 0 to 3 fail.
Each test in `saved_deposits.rs` failed in a build with five such faults planted together.
