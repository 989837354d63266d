# A node's or a server's word reached "proved"

Independent tests of the proofs and of the connection to Basalt found five ways in release 0.4.0. Nobody had tried these commands against a node that lies.

| How it showed | Cause | Fix |
|---|---|---|
| `prove-balance` printed "proved 21000 BTC" of an account with 100. | Without `--genesis` it took the node's, in which one outpoint was changed. | It needs the file, or the hash that an earlier walk has left beside the key. |
| `check-balance` took a false snapshot that the audit passed. | Both layers named a Basalt block that never existed. The audit skips such a commitment, since a reorg can explain it, but the proof never read that field. | The block must be among the proof's own headers. The audit lists what it has skipped. The independent reader has the same rule. |
| A receipt of one confirmation was shown with 501. | `check-receipt` added the server's bare height, and `receipt` took its tip without the signature. | Both count only up to a tip that `CheckedChain` has checked. |
| `receipt --reference order-2` wrote a stranger's true receipt, with exit code 0. | It proved whichever id the node answered with. | The proven id, number, or account and reference must be the ones asked for. `api::Client` also refuses an answer about another request, which covers `status` and every wait. |
| `reclaim` said "no unspent payment was found" on another network than its `--genesis`. | With a node it never opened the file. | It does. |

## Choices

We first meant to demand a genesis for `receipt` too. But a request is signed for one genesis, and a receipt shows a real output on the user's own Basalt. Once it has to be the request that was asked for, a false genesis can only prove a payment that the liar has really made. So `receipt` still works without the file, and checks the node's copy if it has a hash.

A proof whose snapshot stands on a block that a deep reorg has undone is now refused although it is honest. No node joins by such a snapshot either, and the next one comes within an epoch.

A server with the block key's old signatures can still replay a branch that has lost, and so make a voided receipt look as deep as that branch was. Nothing in a block tells which of two signed branches is the best.

## Tests

- `a_balance_is_proved_from_genesis_and_one_block_and_no_node_can_prove_another` in `product/balances.rs`
- `a_snapshot_that_no_audit_can_judge_proves_nothing_although_a_payout_relies_on_it` in `audit`
- `a_receipt_gains_no_confirmations_from_a_height_that_the_server_only_claims` in `product/false_basalt.rs`
- `a_node_cannot_pass_off_another_payments_receipt_or_state` and `a_reclaim_reads_the_genesis_that_it_is_given` in `product/receipts.rs`
