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

If the server lacks the block too, the node cannot connect the two. It then answers `not_ready` for every transaction that it does not know, and shows a payment that was mined again as Basalt now has it.

## Cost

The store has two more tables, which stay empty unless a deep reorg undoes a credit. From then on, a node looks up every undone credit at each seal. One whose server lacks a stale block asks again every ten seconds.

## Tests

The two tests that begin with `a_saved_deposit_` in `crates/larkspur/tests/product/deposit_answers.rs` failed before the fix. `crates/cosign/tests/custody/deposit_answers.rs` covers forwards, and
`a_node_with_an_empty_disk_knows_a_saved_payment_whose_forward_a_deep_reorg_has_undone` there failed before stale blocks were read.

## Checked independently

The first fix had left the removed forward open, and a node with an empty disk also left an undone deposit with a memo out of its account's list. The check added the reading of stale blocks, which closes both.
One gap was only written down in the API's guide: if other deposits repay the advance before the undone one is mined again, its second credit is new money that no deposit's entry shows.
