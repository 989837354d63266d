# A transaction's deposits were listed in part, and three faults of the wallet and the example

## How it showed

An independent tester found all four by reading, and a test on real processes then showed each.

1. At a node with an empty disk, `GET /deposits/{txid}` gave one of a transaction's two deposits, and left out the one that had not been forwarded.
2. `examples/exchange.py` paid a reference again when its database was used with a new key.
3. `wallet withdraw all --nonce N`, repeated on another machine after a deposit, said "It was not made", although it had been.
4. `wallet reclaim --without-node` paid a reclaim to the vault's own address, where it is lost.

## Cause

1. The node waited for its peers' payments only before it said that there was no deposit at all.
2. The database did not say which account a reference's nonce belonged to.
3. With `--nonce` the wallet looked for an earlier run only in its own files. The new balance gave another amount, and so another request.
4. Only a node told the wallet the vault's addresses.

## Fix

1. A transaction's mined deposits wait for the same conditions as an account's list.
2. Each row names its account. A reference that belongs to another account raises an error.
3. The wallet asks the node for a withdrawal to that address under that nonce, and goes on with it, unless this wallet made it by a command that named its amount.
4. Each noted deposit address gives the vault's address at that time. The scan follows the vault's coins from there to its later addresses.

## Cost

1. A node answers `not_ready` for a deposit that it knows, whenever it would for an account's list. So does `POST /deposits`, after it has taken the payment.
2. The example's table has one more column.
3. A request does not say that it was for `all`. So a withdrawal of a named amount from another machine, to that address and under that nonce, was shown as this command's. That has [since been fixed](withdraw-all-passes-for-a-part.md).
4. Without a node the wallet still does not know an address of the vault that is older than all that it has noted, or one that the baton has yet to reach. `--scan=HEIGHT` can hide later ones too.

## Tests

All are in `crates/larkspur/tests/product/`, and failed before the fix.

1. `nor_does_it_leave_out_one_output_…` in `deposit_answers.rs`.
2. `the_python_example_pays_a_reference_once_although_its_database_is_used_with_a_new_key` in `reruns.rs`.
3. `withdrawing_all_under_one_nonce_…` in the same file.
4. `without_a_node_it_still_refuses_to_reclaim_to_the_vault_…` in `deposits.rs`.

## Checked independently

On real processes, a follower that knew one of a transaction's two deposits gave neither while its lookups failed in six ways, once its peers had told it of the other.
Without a node, the wallet refused to reclaim to each of three addresses of the vault, two of them later than any that it had noted, and it still reclaimed to an address of its own.
`withdraw all --nonce N` found its request from two other machines, before and after a deposit. The third cost showed as well: the command succeeded with another machine's withdrawal of a tenth of the balance.
The example was not run. By reading, the changed test of a lost answer is as strict as before.
