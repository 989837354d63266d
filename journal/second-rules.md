# Version 2 of the rules

Two fixes change what nodes must agree on: [short memo deposits](bugs/short-memo-deposit.md) and [withdrawals to the vault](bugs/mined-withdrawal-to-the-vault.md). They are the first real use of [amendments](amendments.md) of the rules.
The options below were weighed by reasoning, and only the chosen ones were built.

## A new network

Its genesis has version 5, and a new tag for its hash. A field for the rules would have changed the bytes of every released genesis, or else let two files with one hash follow different rules.

## How the books learn of it

The books read Basalt alone, so they cannot see an amendment.

| Option | Why not |
|---|---|
| The books ask the chain | A new node reads Basalt before it has Larkspur's blocks, and would credit differently from the others. |
| A new tag for memos that want the new rule | Clients that build their own memos would gain nothing, and nodes of two releases would disagree as soon as anyone used it. |
| Every payout states the version | Every reader of commitments would break on every payout, also on new networks. |
| **One payout posts it,** as for a new daily limit | |

The first design posted a number. A build would then have read on past a number that it does not know, and stored books under the wrong rules. The prefix `LK2` has none, so a later change of the books needs a prefix at which this build stops.

The rules hold from the next Basalt block, so that no miner chooses them by the order of transactions. The height is in a row of its own, which leaves the released rows of the books as they are.

## Cost

Between the amendment and that payout's block, deposits are still read the old way. Release 0.2.0 cannot read that payout, so its wallet cannot follow the baton through it. A node that was left on it has halted by then, and by reading also raises `baton_lost`, which the upgrade's restart clears.

## Tests

`only_a_new_genesis_starts_under_the_second_rules_and_the_released_ones_keep_their_hashes`, `the_books_take_the_second_rules_after_the_block_that_posts_them_through_a_reorg_and_restarts`, and the simulation's
`a_network_takes_the_second_rules_while_it_pays_and_the_audit_passes`. The audit, the oracle and the checker each compare what payouts post with the amendments.

Once, on real processes, release 0.2.0 founded a network that was then upgraded and amended. A short deposit was lost before the amendment and credited after it. A wiped node showed the same entries, and the audit passed.
