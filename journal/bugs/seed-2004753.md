# A handover that no longer fitted

## How it showed

Seeds 2004753 and 2008865 of the simulation ended with UTXOs at an old address. Both mine a week of Basalt blocks in about a second, while two of their four devices take up to 0.45 s to fetch each block.
Nothing was sealed for 345 s and for 417 s, and their epochs last about 7 s. The baton then stayed with epochs 6 and 7 while epochs 94 and 63 took office.

A handover lists every skipped election in 33 vB, and these seeds have transactions of at most 1,500 vB. So no handover fitted, and each election added to the list.
`the_vault_follows_the_office_after_more_elections_than_a_transaction_could_list` shows the same with no fault but the missing seals.

We first wrote this down as a limit, since Bitcoin's transactions hold about 3,000 daily elections. That understated it. Genesis allows transactions of under 3,000 vB, which hold under three months.
We had also said that payouts go on. But the policy demands a handover once a later set is in office, so a withdrawal was paid only when it had waited a week and become overdue. And the vault stayed under its emergency thresholds for ever.

## Options

| Option | Verdict |
|---|---|
| Leave out all but the newest lapsed sets. | The books find a set by counting elections, and the devices may have kept a seating back. A deposit to such a set would be lost. |
| Hand over in steps, through the skipped sets. | Most never took office, and their keys may be gone or sold. |
| Let no election yield a set while too many are unlisted. | The only set that could be seated would be a stale one, whose members must attest. It also changes the chain's rules. |
| Hold a part of the list aside until the handover. | The books would need a new stored field, and a new way to read a commitment. |
| **Name the sets in parts, by payouts that leave the baton where it is.** | The books, the released ones too, already name whatever a commitment lists. Only what signers build has changed. |

A part takes an eighth of a transaction, which is 378 sets by default. That leaves room for the fee outputs' quarter and for payments, and about one part is mined in each block. A handover of up to that many is built as before.

## What it disturbed

Until now, no named address came after the baton's. We read every use of the books' addresses for that, and three needed a change. Each has a test in `missed_elections.rs` that fails without it.

- A payout would have funded a sweep from such an address back to the baton's. The books call a sweep to an older address a theft.
- A deposit there could have repaid an advance twice, as a UTXO of the books and as a deposit ahead of the buried baton.
- Devices could keep back the newest seating, so that the set in office is among those already named. The baton now waits for a later one.

The oracle, the checker and the promise check accept a list in parts only in whole parts, in order, and below a set that took office. Both seeds pass unchanged. The rule was then [checked independently](../checks/attacking-the-parts-receipts-and-supply.md), which found three more places that had assumed the same.
