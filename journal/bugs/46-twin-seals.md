# Bug 46: eleven hostile devices can give honest nodes different sets in office

## How it showed

Two nodes held the same blocks, with no fork, and were each shown every seal in the end. Every attestation was one that an honest member makes. The nodes still disagreed for good on who had taken office, in three ways.

1. The devices sealed one block both with its change of office and without.
2. They seated the second election both after the first and in its place.
3. They gave an earlier seal a number so high that the change of office looked stale.

A node that held the losing seal accepted no later one, and stayed behind until its store was wiped. It took eleven devices, and it moved no money, since Basalt follows one baton.

## Cause

A member attests a block. The office and the seal's number are in the statement that only the devices sign, and a node kept the first good seal that it saw.

Naming the office in the attestation would not help. A member that attests both staying and seating allows both seals. One that attests only seating stops all seals if the winners never attest, and only the
devices know whether they did. Two majorities of different committees may also have nothing but hostile weight in common.

## Fix

We do not prevent rival seals. We make nodes converge on them. The blocks already say who won each election, and the only open question is whether that set has been seated. The answer can now only change from no to yes.

- **A seating never goes stale.** A node accepts the first seating that it sees of each election, whatever its number and however old its block. The set in office is the newest that has one. Honest devices vote by the same rules as before.
- **Seals are ordered by office, and then by number.** A late seating can therefore take the numbers back. A device's record of its votes names the office, so it starts afresh, and nothing that it signed before can be sealed after.
- **A set that has left office makes no block final.** Its keys may have been sold, so its seating counts only on a block that is final here already. If that seating moves the office, its devices may also differ from the present ones in one seat at most.
- **Basalt frees a node whose office the others went round.** That office attests nothing more, so no seal can make the next seating's block final there. The node settles that block once the buried baton relies on it.
- **Peers exchange seatings.** A status sums up its sender's offices, and a request for blocks lists the epochs that its sender has not seen seated. A peer sends a seating that later seals go round only after those, and the audit replays them in that order too.
- **A late seating shifts no address.** The books list addresses by place. At first they left out a set that the baton had passed over, and custody found it by a binary search. They now [list every elected set](#handovers-that-name-every-elected-set).
  A node that lacks a set which Basalt has named still halts, but the alarm now ends when the seating comes.

Most of these came from attacking the first rule on paper. Without the last, one late seating would have halted every node for good, and a wipe would not have helped, since any peer would bring it back.

We first designed something else, in which blocks record the seatings. It was checked independently on paper, and not built. It let members and producers seat a set with no device's consent, gave producers a veto, let one attestation
seat two committees on two forks, and needed a new consensus format.

## Cost

The peer protocol and the store change, and the chain's format does not. A status is 40 bytes longer. With honest devices no seal is accepted or refused that was not before.

Eleven hostile devices gain one thing. They could already keep a seating back and choose among the valid elections later, but had to stop seals meanwhile. Now seals can go on, until they seat a newer set.

## What is still open

Each of these two takes eleven hostile devices, was possible before the fix, and has a test that is expected to fail.

**A high number that most of the weight has seen.** Within one office, numbers still order the seals. A node that is shown a high one refuses lower ones until the next change of office, and answers no client meanwhile.
Its attestations count only above that number, so if half the weight holds it, nothing is sealed until those members are wiped.

We built the obvious cure, in which a node accepts a committed seal with a higher number even on an older block, so that all go on from the highest. The test then passed. We did not keep it. It gives up the rule that seals only go forward,
which `seals_only_go_forward_and_may_skip_numbers` and the simulation both check. One old attestation would serve for any number of seals, each of which makes every device drop its lock. And the devices would still have the next way.

Since [a quorum takes floors after 40 s](../when-to-take-a-floor.md#when) without a seal, this case ends by itself, because a recovery seal has the highest number that its block allows. `seals_resume_by_themselves_although_the_members_were_shown_a_high_number` shows it.

**A seating that the others go round, which most of the weight has seen.** Basalt frees such a node only once a handover is buried, and that needs the signatures of these very members. They too must be wiped. `members_that_were_shown_a_seating_which_the_others_go_round_catch_up_by_themselves` is expected to fail. A node could take the next seating if its attestations happened to hold half the weight of its own office too, but hostile devices choose those attestations, so we did not build that.
What they are shown is a block that only a past committee has attested, which is also what a private fork by sold keys looks like. A node could trust that committee for as long as it holds the baton. We did not build that,
because the devices would then hand the baton on first, and the node could no longer tell the two apart.

## A deposit to a set that is then passed over

A node gave out an address for memos as soon as the baton was mined there. A reorg could undo that handover, and the signers of the next one could lack the first seating. Both
have over half the weight, so some member must lose its disk or lie. The address was then never the vault's, and the deposit was lost. A later handover cannot safely name the address,
because every set before the buried baton's may have been called safe to forget. The vault would then credit coins that nobody can move.

**Fix.** A node now shows the address of the *buried* baton for memos (`Custody::buried_home`). That address is the vault's on every chain that a shallow reorg can bring. Its set is never safe to forget,
and stays guarded for at least 2,016 blocks after it stops forwarding, so the rule for keys is unchanged. The Python checker now demands that address and no other.

**Cost.** For five Basalt blocks after each handover, deposits with a memo go to the address that the baton has left. They are credited only once its signers have swept them and the sweep is buried. One that is worth less than its own sweep waits for the dust budget.
They also depend on those signers, as the coins of the recycle do in that same hour.

**What that left.** A reorg of six blocks or more, together with the rest, still lost such a deposit. Deposit addresses are those of the mined baton, so a reorg of any depth left a payment to one unforwarded, for its owner to reclaim.
Both are [now fixed](#handovers-that-name-every-elected-set).

**Tests.** `a_deposit_to_an_address_that_was_given_out_reaches_the_vault_although_its_set_is_then_passed_over` was expected to fail. It named the new set's address itself. It now pays whichever address the node gives out,
at each of one to five confirmations, and fails if that is the mined baton's. `so_does_it_if_a_deep_reorg_undoes_the_handover_to_that_set` plays six.
`a_new_address_is_shown_for_memos_only_once_its_handover_is_buried` asks the API on real processes. The lab and several tests on real processes used that route to find the mined baton. They now ask `/v1/vault`, so they pay the same addresses as before.

## A top-up to such a set

Top-ups still went to the mined baton, so a reorg of one block could lose one in the same way. We knew that from reading, and a test has now shown it.

**Fix.** `larkspur recover` and `/v1/operator/recovery` show no address until the last handover is buried (`Custody::home_for_top_ups`). The runbook now takes the address for every top-up from there. We did not send top-ups to the buried baton's address meanwhile.
They would need a sweep when the reserve is low, by signers that have just left office and may be gone. That is far likelier than eleven hostile devices.

**Cost.** An operator waits for up to five Basalt blocks after a handover. A test network that hands over every five blocks or sooner shows an address only while it is halted.

**Tests.** `a_top_up_to_an_address_that_was_given_out_reaches_the_reserve_although_a_set_is_then_passed_over` plays one to five confirmations, and fails if the mined baton's address is shown. `so_does_a_top_up_if_a_deep_reorg_undoes_the_handover_to_that_set`
plays six. `no_address_is_shown_for_top_ups_until_the_last_handover_is_buried` asks real processes. `operators_cover_a_deposit_that_a_deep_reorg_took_back_and_the_audit_passes` and the check of the promises now wait for an address before they pay.

## Handovers that name every elected set

**Signers cannot just refuse to pass a set over.** This is an argument, and nothing was built for it. A signer that holds the blocks of two elections and the second one's seating sees the same in two worlds. In one, the first winners never took office.
In the other they did, and the devices hide the seal. Having seen the first handover mined does not separate the two. The devices can have both handovers signed before they broadcast either, and a signature never expires.
A signer must sign in the first world, or one lapsed election would stop all handovers. So the handover that it signs in both must name the first set, or that set's coins stay outside the books until its seal turns up, which may be never.

**Fix.** A handover lists every set that was elected between its two addresses, and the books' places count elections. It marks as *lapsed* each set whose seating its signers lack. A lapsed address is the vault's like any other.
Its deposits are swept and forwarded even if the seating is lost on every disk. The search for a set that was passed over is gone.

**Four attacks.** Nearly every lapsed set never took office, and its winners may be gone. We wrote four attacks on a first prototype, and all four worked. The first three need no hidden seal.

| Attack | What it did to the prototype | The rule now |
|---|---|---|
| After six lapsed elections, one hostile device asks for a connector for each. | The set that had held the baton seven blocks earlier stopped forwarding. | Lapsed sets are not counted among the seven that forward. |
| A stranger pays 99 small UTXOs to winners that do not sign. | The reserve sent 729,524 sat of fee outputs there in 20 blocks. | A UTXO there is dust unless it is worth more than 20 of its own sweeps by the script. |
| An account with an advance pays that address with a memo. | The loss fell from 3 BTC to nothing, on coins that nobody would move. | A deposit there counts against the loss only at a node that has the seating. |
| A seating turns up after the handover. | The same terms gave another payout, since the first repairs gave connectors and fee outputs only to sets that the node knew to be seated. | Those rules read the mark, which is on Basalt. |

We had thought of having the coordinator name in its terms the sets that it takes to be seated. One hostile device could then have left a skipped set's coins unswept, and a seating that never turned up would still have lost the deposit.

**Cost.**

- The chain is at version 3, which needs a new network, and the store at version 4. The genesis hash keeps its tag, which the rule for versions did not allow before. Nothing that Larkspur signs has changed, and each build refuses the other's genesis file.
  We tried a new tag. It draws every ticket of the simulation anew, which amounts to a new seed for each of its tests, and two of the first 140 no longer reached the state that they start from.
- With honest devices too, a handover is 33 bytes longer for each election that seated nobody. About 3,000 of those in a row, or eight years, would not fit in one transaction, and the baton could not move on.
- Every node needs those winners' address, for the handover and for the seven epochs after it. One that was running has derived it ahead. One that was not spends up to a second on each before it signs.
- A deposit of under about 0.006 BTC (at a price of 10 sat/vB) to a set that was passed over waits for the next dust budget, usually a day. A stranger who pays more to winners that are gone draws fee outputs of a twentieth of that or less, until the price rises.
- Signers that differ on a seating build different *handovers* until peers have passed it on, as they did before. In a recovery they can differ on the loss in the same way. If the seating never turns up, a top-up must cover a deposit there whose credit was undone, and that much stays in the reserve.
- A node that lacks the seating tries that set for an announced payment only if the announcement gives its `epoch`.

**Tests.** All are in `crates/cosign/tests/custody/passing_over.rs`. `so_does_it_if_a_deep_reorg_undoes_the_handover_to_that_set`, `so_does_a_top_up_if_a_deep_reorg_undoes_the_handover_to_that_set` and
`a_payment_to_a_deposit_address_is_forwarded_although_its_set_is_then_passed_over` were expected failures. Each now runs with a seating that turns up and with one that is lost. The four attacks are tests there too.
The oracle and the Python checker demand the whole list in every handover, and each has a planted fault for it. The simulation's users now pay a set that was passed over, which one test used to spare them.
At first both judges also demanded a void election that yields no set, and so accused an honest handover. Their correction was checked independently. Each still demands exactly the list that it works out from the blocks,
so by reading it now refuses a handover that names such an election. Both planted faults are still caught.

Four older tests changed with the rule. Two in `forgetting.rs` now expect the alarm to name the set whose seating is missing, and the second expects it at once. A third expects the same answer about keys straight after a late seating, where it expected none.
`a_node_checks_a_payment_to_a_set_that_the_baton_has_passed_over` expects the payment to await its forward.

## Limits that break no promise

- A block that the outgoing set sealed above a late seating stays final at the nodes that have it. A wiped node may hold it as final only from the next seal on. Roll calls and `Larkspur-Seen` compare heights, so it gives no older answer meanwhile.
- A hostile peer can give a wiped node a seating that the others went round. That node then holds the later blocks unsealed until it reaches the one that the buried baton relies on. So does every wiped node, up to that seating,
  if the devices have used a much older committee to seat a set.
- Two nodes that hold rival seatings of one election report different values of `in_office_basalt_height`. No rule reads it.
- The model is unchanged. Its members attest and sign anything, so its properties rest on a quorum of devices that is not hostile, and rival seals need one that is. The simulation's random faults make none either.

## Tests

The first three tests of `crates/chain/tests/chain/twin_seals.rs`, and the simulation's `a_member_that_was_shown_a_seal_without_the_change_of_office_catches_up`, were expected failures and now pass as they stood.

- The rest of `twin_seals.rs` shows five rival seals in all 120 orders, with a restart and a wiped node. It also tries a past committee on a private fork, and retired devices.
- `stranded.rs` releases a seating whose number is long past to a whole network, and restarts its devices. It also shows one member a seating that the others go round. In both, every withdrawal is paid and the audit passes against a wiped node.
- `forgetting.rs` has `a_seating_that_comes_after_the_baton_has_passed_it_changes_no_address_and_frees_no_keys`, and the audit has `rival_changes_of_office_accuse_nobody_although_the_node_withholds_the_one_that_basalt_followed`.

We turned off in turn the acceptance of late seatings, the devices' fresh start, the summary in a status, the settling by Basalt and the search for a set that was passed over. A test of `stranded.rs` failed each time.

`a_member_that_the_devices_keep_in_an_old_epoch_falls_silent_once_the_baton_has_left` relied on the bug, since its member had honest peers and stayed behind. That member now reaches only the attacker's nodes, and the test asserts what it did before.

## Checked independently

The fix stays. With at most four hostile devices no rival seal exists, outside the open cases of bugs 2 and 3, and we found no genuine seal, in any order, that is accepted now and was not before. That was a reading of the chain, the voter, rejoining, roll calls, vouching
and the attestation pool. Sold keys seat only the winners of blocks that are final already, and the deadline of such a set comes from those blocks. No code in the node, the audit, the oracle or the checker takes a place in the books for
an index into the offices. Two things broke, and are fixed.

- **A stranger could make a node settle a block.** A seating was answered with `NotFinal` before any signature was checked, and the node then settled the block that the buried baton relies on. That block is final in truth. But by our reading,
  a device that has lost its seal would have stopped waiting for it. The commit is now checked first, and all but one of its devices must still be in office. The test is `only_the_present_devices_can_have_a_node_ask_basalt_whether_a_block_is_final`.
- **A node that synced from honest peers raised `baton_off_chain`.** After a seating by the first committee's keys, peers held back every office in between until a second request, and the node halted for lack of them. They now come in
  the same batch, if that has room. The test is `a_seating_by_the_sold_keys_of_the_first_committee_strands_no_node_that_was_away_or_is_wiped`.

The three cases that were open then were reproduced, and `in_both_cases_seals_resume_once_the_members_that_were_misled_are_wiped` shows the way out of two. The deposit of the third is credited if the signers know the seating.
`Trial::passed_over` changes no judge and one test's workload, and the loss that it steps round now has its own test. The test whose member was cut off still fails with its guard turned off.

A second check read both repairs and found nothing. `NotFinal` now needs a commit by devices of which at most one has left, and an honest peer whose seating is refused with `NotSitting` is not taken for a forger. It added no test.

A third check attacked the address for memos on real processes. It asked four nodes after each of 90 Basalt blocks, through two handovers, four shallow reorgs, restarts and wipes. Every answer named the buried baton's address, and all 90 deposits to those were credited.
By reading, the changed tests and the lab pay the same addresses as before, and the checker is as strict, with both of its bounds moved by five blocks. As before, it excuses an early address after any reorg since the handover was signed.
Also by reading, `buried_home` names the vault's first address whenever the books can undo fewer than five blocks. That is right near genesis, and would be wrong after a step back of over 20 blocks onto a shorter branch. That step back [has since been taken out](false-halt-outlasts-the-repair.md), so a node always reads more blocks than it undoes before it answers.

A fourth check tried the address for top-ups on real processes. A handover was mined while all nodes were halted, and they were all killed and restarted twice before it was buried. No address was shown for five blocks, and the new one was shown with the sixth.
A top-up there ended the recovery. By reading, that wait needs only Basalt's blocks and no signer, so only a further handover can prolong it.

A fifth check attacked the handovers that name every elected set. On real processes, two of four devices were down through several elections, nodes were wiped before and after the handover that named those winners, and Basalt reorganized four deep.
In a second run, a reorg 24 deep undid such a handover. Every promise held in both. No run on real processes has had a payment to a lapsed set, or a hidden seating. The tests above pass, and by reading the changed ones are as strict as before. Three things broke, and are fixed.

- **A gift to lapsed winners passed for a top-up.** Anyone gets them a connector by announcing a payment. A gift of 3 BTC there then took the deficit from 2.95 BTC to nothing, although nobody would move it, and the operators were told that the vault was whole.
  No gift at a lapsed address counts now. So a true top-up to a set that was passed over must be paid again if the vault is short, and joins the reserve later. The test is `nor_does_a_gift_there_pass_for_a_top_up`.
- **The audit passed a handover that left out elected winners,** whose deposits would then be lost. It also passed one that went back to an earlier set. The tests are `a_handover_that_leaves_out_elected_winners_is_found` and `so_is_one_that_goes_back_to_an_earlier_set`.
  The handovers of the audit's older tests now list the sets that they skip.
- **Both Python judges still counted lapsed sets among the seven that forward,** and the checker took a deposit there off the loss if the set had a connector. The checker has a planted case for both. The other judge has none.

A sixth check read those three repairs, and found nothing. The audit takes the order of handovers from the elections that the signers use, whether they lapsed, were void or renewed a set, and a withheld seating leaves it undecided before it looks at that order.
It passed honest histories on real processes, one with a deep reorg. None of those had a renewal or a change of device. Where no set has lapsed, the judges count as they did. A gift to any signers that are gone [hid an empty reserve](gift-hides-an-empty-reserve.md), which is fixed.
