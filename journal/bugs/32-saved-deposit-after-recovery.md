# Bug 32: after a recovery a saved deposit was not found

## How it showed

A deep reorg undid a saved deposit, and the operators recovered. The account kept the money, but the deposit was `not_found`. Its next deposit added nothing to the balance, and its entry claimed the whole amount.

## Cause

A deposit's state was read from Basalt's best chain alone. Rewinds and advances exist only on Larkspur.

## Fix

As it seals a block, the chain now notes which credits the block has undone, and how much each credit has repaid. A deposit whose credit was undone stays `saved` with its first amount, even if it is mined or forwarded again.
Any other deposit shows what it has repaid in `repaid`, and has the problem `repays_advance`. Payments that share a forward repay in the order of its inputs. `amount` still equals the credit in the block.

A credit names its forward and not the payments in it, and a reorg can remove the forward. But the credit also names its Basalt block, and a Basalt server keeps the stale blocks that it once had. A node that
never read that block fetches it by its hash, and goes back towards the fork if the deposit had waited for a sweep.

Every node stores the transactions that it finds in this way. One whose server lacks the block asks its peers, and needs no trust in them, because the sealed credit names the txid. Until it has the transaction, it answers
`not_ready` for every transaction that it does not know, and for the deposits of that credit's account. If every node has lost its disk and every server the block, nothing is left that could say which payments the forward held,
so those answers stay `not_ready`.

## Cost

The store has three more tables, which stay empty unless a deep reorg undoes a credit. From then on, a node looks up every undone credit at each seal. One whose server lacks a stale block asks again every ten seconds, and its peers every two. Every node fetches the stale blocks, also if it has read them before.

## Tests

The two tests that begin with `a_saved_deposit_` in `crates/larkspur/tests/product/deposit_answers.rs` failed before the fix. `crates/cosign/tests/custody/deposit_answers.rs` covers forwards, and
`a_node_with_an_empty_disk_knows_a_saved_payment_whose_forward_a_deep_reorg_has_undone` there failed before stale blocks were read.
`a_node_whose_basalt_server_lacks_an_undone_forward_gets_it_from_a_peer` there, and `a_node_that_has_lost_its_disk_and_its_servers_stale_blocks_gets_an_undone_deposit_from_its_peers` in the simulation, cover the peers.
Both fail if a node ignores what its peers send.

## Checked independently

The first fix had left the removed forward open, and a node with an empty disk also left an undone deposit with a memo out of its account's list. The check added the reading of stale blocks, which closes both.
One gap was only written down in the API's guide: if other deposits repay the advance before the undone one is mined again, its second credit is new money that no deposit's entry shows.

A second check found that a node without the stale block still gave a wrong answer: it showed a saved payment that had been mined again as waiting, or with another amount. It now refuses, and asks its peers. By reading, a search that
had moved on to an earlier block could also miss a credit that a later seal undid, so it now starts over. No test shows that case.

A third check read the exchange of undone transactions. A peer can supply only what a sealed txid names, and is charged for what it asks. No test covers the API's refusal for one account, only the question to `cosign` that decides it.
