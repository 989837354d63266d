# Splitting the ledger, custody and the node

## The problem

`cosign` had 15,500 lines and five jobs: the signing protocol, the coordinator, the search for deposits, the state machine that joins them, and what users are told.
It also re-exported `ledger`, so the audit imported the books from the crate that signs. `node` was a database, a Bitcoin client and an HTTP server, and the wallet linked libp2p to read a key file.

## The options

| Question | Options | Choice |
|---|---|---|
| Where does `Custody` go? | It could stay in `cosign`, which would then import `deposits`. | It has a crate of its own, above both. Otherwise nothing would stop the code that signs from reading the search. |
| How does signing learn of deposits? | It could be handed a list, or import the tracker, or be lent a trait. | The pool of announced deposits is part of the policy's view, beside the mempool. Signing asks the tracker two things, and `FoundPayments` has just those. A list would have copied thousands of payments for each event. |
| Who derives watched addresses? | A second kind of job, in `custody`, would have needed a second list of actions, merged in order with the first. | `Job` stays whole in `cosign`, and the two small types that it shared with the search moved down to the view. |
| Where do the attacks go? | They could stay behind a feature, or move to `testing/`. | Those on the vault need one hook, and moved to `testing/attacks`. Those on consensus reach into most of the replica, and stay there behind `hostile`. |

## What it cost

Whatever one crate now takes from another had been `pub(crate)`. We widened only the items that the compiler named. `cosign` and `deposits` therefore have wider interfaces than anyone would design.

The tests did not split with the code. Nearly all that cover the books and the policy drive a whole `Custody` against a simulated Basalt, and so live in `custody`. `books` has gained tests of its own for headers.

We guessed that the moves were done once they compiled and Clippy passed. They had broken eight links in rustdoc, which only a build of the documentation shows.

Several circles of imports between files remained, each inside one crate. [A later change](hooks-for-attacks.md) removed them, and moved the remaining attacks.
