# Bug 43: a top-up that a handover overtook did not count

## How it showed

`scripts/faults --seed 2901 credit-recovered` never resumed. Its operators paid the address that the halted nodes showed, and Basalt mined their payment together with a handover that the reorg had undone.
We blamed the lab at first, but no wait is long enough: a handover that pays under the market can be mined at any time. The same race left a recycle at the reserve's floor after a top-up.

## Cause

A payment to an old address joins the reserve only once it is swept, because the signers there may be gone. A sweep needs a fee output, and a fee output needs a reserve above the floor.

## Fix

The top-up pays for an ordinary fee output ([the rule](../../docs/signing-policy.md), in `crates/cosign/src/tx/top_ups.rs`). It goes first in its address's sweeps, and its fee output may take the reserve below the floor.
A recovery counts it, so that the operators can accept the loss. While the vault is short without it, the only payout that signers sign makes that fee output and pays nobody.

We rejected two other rules.

- **Let the top-up pay for its own sweep.** Two versions of this were built. Such a sweep burns money outside the daily limit, and if it is kept back it can pay a set that has since become safe to forget.
- **Count the top-up as reserve where it lies.** Withdrawals would be paid and fees spent against money that may never arrive.

With a fee output, sweeps, the daily limit and "safe to forget" work as before, and no check of the oracle or the checker changed.

## Cost

Withdrawals wait for the sweep to be buried, about eight Basalt blocks. If that address's signers are gone, a vault that was already short has also lost one payout's fee and one fee output,
and both again, with the fee output doubled, if the price rises. A hostile coordinator can raise that fee to what evicting a pin would cost, up to a twentieth of the top-up. A stranger can take as much from below the floor, by giving the vault twenty times that.

A vault that is not short never spends against a top-up. So if its reserve cannot pay for even that one fee output, about 30,000 sat at 5 sat/vB, someone must pay that much to the new address. No format changed.

## Tests

`credit-recovered` with seed 2901 passed as it stands, in a build of the development profile.

These tests are in `crates/cosign/tests/custody/`. The first three fail without the fix.

- `a_top_up_to_the_address_that_a_halted_node_shows_is_enough_although_a_handover_overtakes_it`
- `so_does_one_to_the_current_address_that_the_next_handover_overtakes`
- `even_if_it_is_the_smallest_coin_there`
- `an_overtaken_top_up_that_never_arrives_pays_nobody_and_costs_one_fee_output`
- `gifts_at_an_old_address_do_not_let_devices_pass_the_daily_limit` and `a_set_is_not_safe_to_forget_while_a_top_ups_sweep_that_was_kept_back_could_pay_it`, which broke the first of the rejected rules.

## Checked independently

The fix held. In `devices_cannot_make_a_short_vault_fetch_a_top_up_again_and_again`, hostile devices keep the sweep back for 30 blocks, while the market moves and six sets take office. They got one payout, which paid nobody.
It burned 0.023 BTC of a top-up of over 3 BTC, and the vault with the top-up still held all that it owed.

## Does that payout spend what users are owed?

**Not while the top-up's address has an honest layer and its signers.** The payout takes UTXOs from the baton's address, but it is signed only if the vault's addresses together hold more than is owed, and it may take only that excess.
`fetching_a_top_up_never_leaves_the_vault_with_less_than_it_owes` checks this after every block, for top-ups that leave a reserve of 1 sat to 0.02 BTC, while the devices pay the highest fees and sweep nothing. It fails if the budget
ignores that reserve. An undone credit also still halts every payout until both layers have accepted the loss.

**With stolen keys it did, and without end.** A vault is often short because an old address was robbed, and then no operator is asked. The thieves gave it a top-up at that same address. They burned each fee output in what
looked like a sweep, the vault sent another, and in the end they took the top-up back. In the test the vault made 15 such payouts in 32 blocks, and only the daily limit and the size of the top-up bounded the sum.

The books now count, for each address, the payouts that paid nobody and sent it fee outputs. After four, a short vault no longer counts on that address. The test is
`old_keys_cannot_drain_a_short_vault_with_a_top_up_that_they_take_back`, which failed before.

Four payouts' fees can still be lost with an address whose keys are stolen or gone. The chains do not show that beforehand, so avoiding it means never fetching a top-up, which is this bug.
The cost of the limit is that operators must pay again if four such payouts have gone by without their top-up being swept. The stored books have one more field.

## The limit, checked independently

`credit-recovered` with seed 2901 passed as it stands in a release build, which had the limit and not the repair below.

**The limit can make honest operators pay twice, with no attacker.** The books cannot tell a payout that fetches a top-up from any other that pays nobody. A recycle in a rising market makes four of those. If a deep reorg undoes them and Basalt mines
them again just as the operators pay, the address's four are gone before the first fetch. In the test the operators were asked for 0.32 BTC more. By reading, a hostile device that makes a recycle need more fee outputs makes this likelier.

- **Fixed if a fee output is left,** as when the sweep fell with the double-spent deposit. The sweep then needs no payout, so a recovery counts the top-up. Nothing more is spent against it, and withdrawals still wait until it has arrived.
  The test is `a_top_up_is_enough_although_a_recycles_fee_outputs_overtake_it`, which failed before.
- **It stayed open if the sweeps were mined again too,** which broke the runbook's promise that one payment is enough. No user lost anything. That was [fixed later](#only-fetches-count).

We did not build these cures for that case. Counting only the payouts that are mined while a top-up lies there fails, because thieves can take it back just ahead of each. Counting only while the books alone are short fails,
because the books do not know of a loss, so the drain would return after any deep reorg. Giving each recovery four new payouts looks sound, but would raise the bound on what stolen keys can burn, and change the store.

**The four fees that can be lost break no promise.** The vault's addresses together hold what is owed until the top-up is stolen, and both layers of an address that is not safe to forget are assumed not to steal. If its signers are only gone, the top-up is still there,
frozen like any UTXO at that address.

## The repair, checked independently

**It counted a fee output that could not sweep the top-up.** Only an address's newest fee outputs move UTXOs, and only if they were made for the baton's address. When a second handover was mined again too, the recovery asked for no more money
and was ready for its operator, although the top-up was out of reach. The withdrawal that followed was not paid. The recovery now applies the sweeps' own rule, and asks for the deficit.
`a_recovery_does_not_count_a_top_up_that_the_waiting_fee_outputs_cannot_sweep` shows it, and its scenario failed before. By reading, no money was at risk, because no payout's budget reads this count.

By reading, one such fee output still counted for all the top-ups at its address. That was [a bug too](several-top-ups.md).

## Only fetches count

This closes the case of the whole recycle, which [an independent check](#the-limit-checked-independently) had found.

**Cause.** The limit is meant for *fetches*, the payouts that a short vault signs. The books cannot see that a vault was short, so they counted every payout that paid nobody.

**Fix.** Signers say so in the payout itself. The amount of a fetch's fee output ends in 001, and that of no other fee output does. The books count only those (`crates/cosign/src/books/fetches.rs`).
No coordinator chooses the mark, and it is signed, so it holds whenever and on whichever branch the payout is mined. A short vault still signs at most four payouts for each address. The daily limit, sweeps and "safe to forget" are as they were,
so no check of the oracle or the checker changed.

**Cost.** A fetch's fee output is up to 999 sat larger, and the smallest top-up is twenty times that larger. About one other fee output in a thousand changes by one satoshi. A handover that paid nobody used to take one of the four, so stolen keys
can now burn four fetches where they often got three. No format changed. Operators must still pay again if four real fetches have gone by without their top-up being swept.

**Tests.** These fail without the fix.

- `a_top_up_is_enough_although_a_whole_recycle_overtakes_it` is the case that showed it.
- `a_top_up_is_enough_although_two_handovers_overtake_it` is the scenario of [the last repair](#the-repair-checked-independently), in which operators had to pay again.
- `a_stranger_cannot_use_up_the_fetches_with_small_gifts` chooses gifts whose fee outputs would have the mark.
- `a_fee_output_whose_cost_would_look_like_a_fetch_gets_one_satoshi_more` chooses such a price.

`a_recovery_does_not_count_a_top_up_that_the_waiting_fee_outputs_cannot_sweep` had used a recycle to use up the four. It now has old keys burn real fetches, and asserts what it did.
`a_recovery_counts_a_top_up_whose_last_fetch_is_waiting` does the same for a fee output that can sweep the top-up.

## The fetches, checked independently

On real processes, a stranger sent five gifts of 9,001 sat to an old address, and each got a fee output of 9,000. A deep reorg then undid them and the handover, and Basalt mined the handover again ahead of the top-up.
The recovery asked for nothing more, one fetch brought the top-up home, and every withdrawal was paid. Old keys that burn fetches were not tried on real processes.

The restaged test is as strict as before. Its assertions are the same, and it fails if a recovery counts a fee output that was made for another address.

**The check found another way to be asked twice.** If the top-up's sweep is mined before a seal has ended the recovery, the top-up counts neither at the old address nor as buried income. For five Basalt blocks `larkspur recover` says that the vault
has no reserve, and nodes that had accepted the loss are halted again. That showed in three of three runs in which the old set's majority had accepted and the new set's had not, and not when all accepted at once. An operator who did as told paid a second reserve. No user lost anything.
