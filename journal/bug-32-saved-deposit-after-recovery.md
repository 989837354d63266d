# Bug 32: after a recovery a saved deposit was not found

## How it showed

A deep reorg undid a saved deposit, and the operators recovered. The account kept the money, but the deposit was `not_found`. Its next deposit added nothing to the balance, and its entry claimed the whole amount.

## Cause

A deposit's state was read from Basalt's best chain alone. Rewinds and advances exist only on Larkspur.

## Fix

As it seals a block, the chain now notes which credits the block has undone, and how much each credit has repaid. A deposit whose credit was undone stays `saved` with its first amount, even if it is mined or forwarded again.
Any other deposit shows what it has repaid in `repaid`, and has the problem `repays_advance`. Payments that share a forward repay in the order of its inputs. `amount` still equals the credit in the block.

One case stays open. A credit names its forward and not the payments in it. If the reorg has removed the forward, a node that never read it cannot connect the two from the chains. It answers for the forward's txid, shows the payment as Basalt
now has it, and leaves the credit out of the account's list, where it would appear under a second name. Closing that takes credits that name their payments, which changes every block.

## Cost

The store has two more tables, which stay empty unless a deep reorg undoes a credit.

## Tests

The two tests that begin with `a_saved_deposit_` in `crates/larkspur/tests/product/deposit_answers.rs` failed before the fix. `crates/cosign/tests/custody/deposit_answers.rs` covers forwards, and
`a_node_with_an_empty_disk_knows_a_saved_payment_whose_forward_a_deep_reorg_has_undone` there shows the open case, and is expected to fail.
