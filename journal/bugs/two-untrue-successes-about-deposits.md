# Two commands about deposits succeeded untruly

## How it showed

An independent tester found both on real processes.

1. `wallet deposits --wait` waited for a payment. A reorg of one block took some dust off the account's list, and the command succeeded with an old deposit, although nobody had paid.
2. One transaction made 1,010 payments to an address that no node watched. `wallet announce` succeeded with 1,000 of them, however often it was run, and the rest were never forwarded.

## Cause

1. The wallet took any deposit for new that had not been among the newest 20 when it started.
2. The node looked at only the first 1,000 payments of the transaction, and did not say so.

## Fix

1. The wallet reads the list down to a buried deposit that was there at its start, and takes only those above it for new. That also finds a payment which 20 outputs of dust would have hidden.
2. The node takes all of the payments, a thousand at a time, and charges the client's rate limit for them.

## Cost

The first command reads more pages while the account's newest 20 deposits are not buried.

## Tests

Both are in `crates/larkspur/tests/product/deposits.rs`, and fail without the fix.

1. `the_wallet_does_not_take_an_old_deposit_for_the_awaited_one_when_a_reorg_shortens_the_list`.
2. `an_announcement_covers_every_payment_of_a_transaction_that_has_over_a_thousand`.

## Checked independently

A tester wrote both cases anew on real processes. `wallet deposits --wait` went on waiting after the reorg, and succeeded with the next payment, although 25 outputs of dust came with it. Announcements of 1,010 and of 2,300 payments returned them all.

The second fault remained at a Basalt server without a transaction index, which is Bitcoin Core's default. The node asked it for only the first 200 outputs, and the announcement of 300 payments succeeded with 200.
The node now finds the transaction's block from any of those outputs that is unspent, and asks for the transaction in that block. That costs three more calls, and the server reads one block. `vout` is needed only if all 200 are spent.
`every_output_of_a_long_transaction_is_found_without_an_index`, in `crates/node/src/basalt/tests/no_index.rs`, fails without that, and the case now returns all 300. Both use a stand-in for such a server, and Bitcoin Core was not run.

A second tester read that repair, and ran the case again with the stand-in. Announcing 2,300 payments mostly failed, because [the call used up its own quota](announcement-uses-up-its-quota.md).
