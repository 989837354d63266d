# The order of a payout's choices

## The problem

The builder of payouts first planned the sweeps that would be nice to have. It looked at top-ups only if that plan was empty, and at the sweeps that a withdrawal needed only if both were. Each rule had been added as an exception to
the one before, so a few satoshis over the floor switched off the later ones. Four bugs came from this file: [small income](bugs/small-income-stops-urgent-sweeps.md), [a top-up at a low reserve](bugs/top-up-at-a-low-reserve.md),
[a handover's dust](bugs/handover-overspends-on-dust.md) and [a wrong cause](bugs/delay-names-no-sweep.md).

## The rule

`crates/ledger/src/tx/payout/choice.rs` has the order, and [the policy](../docs/signing-policy.md) states it. `waiting.rs` works out what the next withdrawal still needs. One pass over the batches spends both budgets.

## Options that we weighed on paper

| Option | Why not |
|---|---|
| Use the urgent plan when the ordinary one does not cover what is missing. | It is one more exception, and "covers" depends on a spend path that the chains do not show. |
| Make both plans, and merge them. | Each would spend the dust budget. |
| Sweep whatever makes the whole work cheapest. | That can be a thousand UTXOs where one would do, at an address whose signers need the script. We take the fewest that the reserve can pay for. |
| Leave out the fee outputs that stand in a withdrawal's way. | On a quiet network, a user who drains the baton's address in each block could hold up a recycle. They come out of the cushion instead. |
| Size the last urgent fee output for only the UTXOs that are needed. | A sweep of a whole batch burns at most about a third of the reserve, on UTXOs that must be moved anyway. So the property below is stated for half of the reserve, and not for three quarters. |

## The property

`if_half_of_the_reserve_can_pay_for_some_series_of_payouts_and_sweeps_the_withdrawal_is_paid` builds 24 vaults at their floors. It works out the cheapest series from Basalt's UTXOs alone, and requires payment within twelve blocks
wherever that costs at most half of the reserve.

Our first draft of these tests passed on the old code in six cases of eleven. The bench's default target left no floor, deposits' fees lifted the reserve over the floor, and the income came in too few blocks. We restaged them, and five now fail there.

## Signers that upgrade at different times

Every signer rebuilds a payout, so two builds that plan differently refuse each other's proposals with `DifferentTransaction`. Neither signs anything that its own policy forbids, and rival payouts spend the same baton, so no money is at risk.

By reading, the plans are the same for a payout without fee outputs, and for one whose fee outputs all get what they want, unless it is a handover that takes UTXOs from an address with dust. They can differ while a withdrawal
waits for sweeps or gathering and the budget is short, and while a top-up lies at an old address. Such a payout is signed only while one build has a quorum of both layers, so it waits for the upgrade to go on. We did not run a mixed network in those states.
The same release raised the peer protocol to version 6 for another reason, so all nodes restart together, and no network mixes this planner with that of 0.2.0.

The books, the audit and the judges do not rebuild plans. They check bounds: the daily limit, half of the reserve, the holdings at all addresses against what is owed, and the mark of a fetch. None of those changed, so every history of 0.1.0 and 0.2.0
reads as before, and an old node reads the new payouts. No format and no rule of the chain changed.

## What is left

A fee output is made from the UTXOs at the baton's address. If withdrawals have drained those to a few thousand satoshis while the reserve was nearly empty, no payout is possible until someone pays that address.
