# An independent review of the sorted risks, the last fixes and the shorter documents

The reviewer wrote none of what it checked. The verdicts come from reading, apart from the table of broken rules.

## The moves to the assumptions

Every test that [the network's sorting](../sorting-the-network-risks.md) and [custody's](../sorting-the-custody-risks.md) name exists. We read each changed test beside the expected failure that it replaced, and restored none.

Most moves are inherent: the harmful case gives the code the same input as a harmless one that it must accept. These are not, or not wholly:

| Move | Verdict |
|---|---|
| A list's rounded amounts, and a deleted reference | It is a trade that can lose money, since each cure refuses sound files. It is honest only while the README's limits name it. |
| Two histories with seven faulty devices | It is a choice of design, since members could lock too. The README's first promise states the bound. |
| A wallet that was never given genesis | It is a trade against a Basalt server for every user, and the wallet says so. |
| An old network without a block key | **This is the closest call.** It can lose the vault, and an amendment could name a key. But it needs false servers at both layers, and it concerns only the simulated Basalt, since real work needs just a setting. |
| Reads give up after 3 s | Some limit is inherent, but this one could be a setting. It gives no wrong answer. |
| Eleven hostile devices stop seals until members are wiped | It is beyond the assumption for progress, although the stop outlasts the attack. |
| Each peer draws 16 MB of blocks a second | It is a trade against the speed of a sync. We found no bound on all peers together, and the test repeats the charge's formula instead of serving blocks. |
| A deposit that is mined ahead of its address's handover | It was filed under old rules, but no amendment ends it. It is the field's meaning, which the API's guide now states. |
| Pools without signers make luck count for more | It has a cure that changes consensus, and only `scripts/election-model` bounds it. The threat model gives its figures. |
| A hidden seal with the recovery seal's number | It is neither staged nor sorted, and is now in [what is left to check](left-to-check.md). |

Three tests show where the harm begins, and nothing of what holds beyond: those of restored nonces, of the script with nine members away, which spends nothing, and of a peer that times its neighbours.

## Rules that we broke

One build held all the breaks, each behind its own value of a variable. Every test passed without its break, and failed with it.

| Break | Test |
|---|---|
| Dust has no budget. | `a_strangers_dust_costs_the_reserve_at_most_the_dust_budget`, `a_recycle_leaves_only_dust_beyond_its_budget_and_the_next_ones_move_that` |
| Accepting any amount accepts the whole loss. | `even_a_loss_that_the_reserve_covers_holds_payments_until_all_of_it_is_accepted` |
| Only the newest free watches are offered. | `in_a_flood_that_goes_on_a_free_watch_waits_only_for_those_that_came_before_it` |
| The emergency leaf takes seven devices. | `with_eight_devices_or_two_thirds_of_the_weight_lost_funds_stay_whole_until_one_key_is_restored` |
| The emergency threshold is seven everywhere. | `three_liars_do_not_undo_a_seal_after_the_deadline` |
| A hot key lasts two days. | `a_hot_key_outlasts_a_reboot_but_not_its_day`, `a_node_that_hears_only_a_thief_takes_its_hot_key_until_the_day_ends_or_it_hears_the_device` |
| A full mempool evicts nothing. | `held_withdrawals_that_each_have_an_account_keep_out_only_one_that_comes_out_of_order` |

## The last fixes

We found no fault in these.

- **The commitment to witnesses.** A block from the port for peers has no witnesses, and is not checked. The simulated Basalt of every release commits as BIP 141 says, and a block's signature is a later output with another prefix. A block that only grants coins has neither a commitment nor a witness. The rule is Bitcoin Core's own, so it refuses no block that Core has taken since SegWit. We could not run Core.
- **Free watches take turns.** A row that the first pass removes is gone before the second reads, so the counts stay right. The second pass costs at most 512 seeks for each offer.
- **A node that prunes says `cancelled`.** A sealed cancellation of that nonce shows that no deleted block records the request.
- **The moves of code** change no line's meaning, as far as a comparison of the removed and the added lines shows.

## The documents

We read each rewritten page beside its old version. These sentences were false, and are mended:

- The changelog and the page on Basalt said that a false server cannot make up deposits or undo blocks. It can on the very networks that upgrade, if they run on the simulated Basalt.
- The wallet's guide said that it asks for `--total` whenever the file's own total could hide a slip. It cannot notice rounding.
- The runbook said that devices sign new rules only once 13 of them and 85% of the weight are ready. Those are the approvals that a proposal needs by default.
- The runbook called the network over if an alarm stays, where it must stay at every node. It also lost the exception for wiping a node that holds conflicting seals.
- The threat model said that every node checks each request's signature. One that joins by snapshot does not check the older ones.
- It seemed to bound all waste by five devices at 0.26 BTC a day, which leaves out fee outputs. It also said that no account bears an undone deposit, whose own account repays it.
- The signing policy lost the exemption of the vault's first block from coinbase maturity, the formats garbled the rule on late seatings, and the page on Basalt promised its check of a port's owner on every system.

We put back about 20 limits and steps that a user needs, such as the shorter time to reclaim a late payment and the 97% in the election's bound. Many smaller cases are now only in the code, and we did not look each one up there.
