# A handover that blocks leave out is not always replaced

A change to roll calls redrew the simulation's stories, and `a_payment_to_a_set_that_the_baton_skipped_is_forwarded` lost its staging. Blocks were full of transactions that no mempool showed.
The handover to set 1 stayed pending for 23 Basalt blocks, while sets 2 to 5 took office. No signer had refused anything, and every address was derived. Once blocks had room, the baton went to set 1, and to set 2 in the next block.

That story is about a skipped set's deposits, so it now keeps the first handover back instead.

## Cause

Each block that leaves a payout out raises its fee fourfold, up to the whole allowance at the estimate. In the first seed that failed, the pending handover paid 95,810 sat for 326 vB in a market of 1 sat/vB.
A replacement must beat that rate, and lists one more skipped set. By our arithmetic that takes about 105,000 sat, and the coordinator offered at most 102,000.

## Fix

The policy prices the allowance at the top of the band, which is over a quarter more than a coordinator offered. It now uses that rest, but only for what a handover needs to replace such a payout. It goes by the devices' lowest estimate, so that all accept the fee.

Our first version raised the whole offer, and only against a pending handover. The fourfold raise then used the new room up at once. And 18 of the 20 seeds still failed, since their pending payout was a plain one, which the first handover could not replace either.

## What is left

A replacement pays every withdrawal that has come since, at the same inflated rate. Once those have used up the allowance, no larger payout is within the policy. We see no sound cure:

- A higher bound would let hostile devices burn more, and any bound is reached by enough withdrawals.
- A replacement that leaves withdrawals out would let a coordinator choose how many to pay.
- Raising less, or more slowly, would hold payments behind an estimate that is blind, which is what the raise is for.

It takes blocks that refuse hundreds of times the estimate for a whole epoch. The baton then goes to the set before the one in office, and the next payout hands over again.

## Tests

`a_handover_that_blocks_leave_out_is_replaced_once_a_later_set_takes_office` was expected to fail, and now passes on all its 20 seeds. `a_handover_at_the_highest_offer_is_replaced_although_many_withdrawals_have_come_since` is expected to fail.

## Cost

Such a replacement can cost the reserve a quarter of an allowance more, plus 1 sat/vB. The policy is unchanged.

## The other ways in which a set is skipped

We read the skips that [the check of the promises](../checks/promise-check.md) records against promise 7, and ran none of them again.

| During the set's whole term | Why no handover can be made |
|---|---|
| A layer has no quorum, or Basalt mines no block. | Nothing can be signed or mined. |
| Signers are halted. | By promise 272 they sign only forwards. |
| The market is over `fee_cap`. | By promise 81 no payout is made. |
| A withdrawal is overdue. | A handover would [keep the emergency leaf shut](38-handover-restarts-timelock.md). |
| The address is still being derived. | Nobody knows it yet. That took up to 47 s on starved cores, where a term lasted 24 s. A real one lasts a day. |

Each of those rows now has an expected failure in `crates/cosign/tests/custody/skipped_recycles.rs`, and so has a reorg that undoes the handover as the term ends. The first test there shows that the same steps pass without a fault.

## Handing over to each set in turn, built

We tried making up for a missed boundary: the baton went to the set after its holder, and not straight to the one in office. The four tests in which the fault ends with the term then passed.
In the other two the halt and the backlog outlast the test, so they say nothing of this rule.

`a_full_payout_that_hands_over_is_replaced_once_a_later_set_takes_office` failed, because the vault went to set 1 while set 4 was in office. That is the rule's very purpose, and it is unsafe. Members are anonymous and may leave once their term is over,
so one absent set among those skipped would stop all payments until its deadline, and could freeze the vault. We dropped it.

No other rule is left. While the fault lasts no handover can be mined, and afterwards that set is out of office.
