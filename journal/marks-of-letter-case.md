# Finding a reference in any letter case

## The problem

The chain compares references byte by byte, and a node keeps only hashes of old ones. The wallet asked for the usual spellings by name: small letters, capitals, and each of up to three words capitalized.
So `paypal-7` was paid after `PayPal-7`, and a payment processor's id was paid again once a spreadsheet's `LOWER` had been over it. Each further guess would have left another spelling, since twenty letters have a million.

## The options

Only the last was built. The figures of the others are counts.

| Option | Why not |
|---|---|
| Ask for every spelling of up to six letters. | It takes 32 lookups for `order-1017` in place of 3, and does nothing for long ids, which are the likeliest to be in mixed case. |
| Refuse a new reference in an unusual case. | It ends the kind, but refuses ordinary files, such as one with a processor's ids, and a list that release 0.4.0 has half paid. |
| Have the wallet sign every reference in small letters. | A client that looks up `PayPal-7` would find nothing and pay it. So would release 0.4.0 on another machine. |
| Have the chain ignore letter case. | A program whose ids differ only in case would be told that the second is used. |
| Have the wallet send a cancellation of a marker beside each such row. | It doubles the requests and costs 100 sat a row. One of the two can be lost, and a rerun could not tell its own marker from a twin's. |
| Index such references in each node's store. | A node that has joined or pruned lacks the blocks to make the index from. |
| Read all blocks, as [release 0.3.0 did](finding-rewritten-references.md). | Nearly every reference has letters, so every new machine would read for nine minutes a year of chain, even for one payment. |
| **The block that records such a reference also cancels its mark.** | Chosen. |

The mark is a reference too, made of the hash of the spelling in small letters. It enters [the list of references](list-of-references.md), so snapshots carry it, and the route that says whether references are used answers for it unchanged.
It covers requests that any client has made. A node also shows the mark of a request that waits, under any rules.

We first thought of cancelling the spelling in small letters itself, which would have needed no change to the wallet. But a client refunds what is cancelled, and `paypal-7` would have been called so although `PayPal-7` was paid.

The chain still records `PayPal-7` and `paypal-7` as two references. Only the wallet refuses the second.

## What it costs

- It is part of [version 4 of the rules](fourth-rules.md). A reference in mixed case takes 64 bytes of every store and snapshot in place of 32, and three hashes more. Others cost a scan of their letters.
- The wallet asks for one more name for each new reference with letters, so four for `order-1017` in place of three.
- The older guesses stay, for requests from before version 4. An unusual spelling from that time is still found only at a node with the index. Nodes without those blocks have nothing but its hash, so no rule could mark it now.

## Tests

`no_other_letter_case_of_a_paid_or_waiting_reference_is_used_at_a_node_without_the_index` runs real processes, and `a_node_that_prunes_says_so_on_every_route_and_still_serves_a_wallet` asks a node that has deleted the block.
`from_version_4_on_a_reference_in_mixed_case_cancels_its_mark_on_every_branch_and_in_the_list` pins the rule. The oracle and the reader have it in their own words, each with a planted fault. No client of a long run uses mixed case.
