# A forward names its payments

## The problem

A forward's memo gave each input's account and what was left for it, in 40 bytes. The books added an account's entries into one credit. The customer's number was nowhere on Basalt, so it
travelled as a sighting that consensus did not check, and every node rebuilt it from old Basalt blocks. A third of the open bugs were about deposits, and most came from that.
The 40 bytes were also 41% of what a depositor paid: 98 vB, of which the input is 57.5.

The signers already commit to each input's script and amount, and consensus already checks each credit against the books. So a fact that is in the memo needs no further proof.

## What the memo holds

It holds all that an address commits to, which is the set, the account, `max_fee` and the customer, and then what was paid. `max_fee` costs one byte. With it anyone can derive each input's script
from the memo alone, which the oracle and the checker do, and a final answer needs nothing but the credit. The payment's own height is left out, because no signature covers it.

These are bytes for each payment of one account, with customers up to a million. Only the last row was built, and the others are counted from their layouts.

| Layout | Bytes | Why not |
|---|---|---|
| The old entry, with a fixed customer and limit added | 52 | It is dearer than before. |
| Fixed widths, with the account once | 15 | 72.5 vB before the forward's own outputs, so it misses the target of 72. |
| Bitcoin's compact sizes | 12 | Nearly every customer and amount takes five bytes. |
| Inputs sorted, runs of one account, customers as differences | about 6 | It saves 2 vB in 66, ties the inputs' order to the memo, and gains nothing for random numbers. |
| LEB128, an account's number, and a limit's bit | 8.5 | Chosen. |

The charge has a fixed width, and entries state what was paid and not what is left. Otherwise the size would depend on the fee, which depends on the size.
A memo counts only if encoding what was read gives the same script. That one comparison refuses padded numbers, an account that is spelled twice, and the bits that the varint library drops beyond 64.

[Performance](../docs/performance.md#what-a-deposit-costs) has the sizes: 65.3 to 68.2 vB for one account's customers, and 96.2 if every payment has another account. A lone forward is about 10 vB larger than before, for the memo's header.

## Which transactions may name payments

The books read only Basalt, so they cannot know when a set was elected. Release 0.3.0 takes the new memo for no memo, and the forward for a gift. If a newer build credited one before the amendment, the network would split.

| Rule | What breaks |
|---|---|
| Any transaction | A stranger splits the network, and later lists payments of any size with no fee. |
| Any spend of the vault's UTXOs | So does whoever buys a forgotten set's keys, with a UTXO of his own at that address. |
| From the block after the posting, like other rules | A reorg can mine the posting and a forward in one block, and those deposits go to the reserve. |
| The first input is a connector, at any height | Both layers of any of seven sets can split the network before the amendment. A connector that has expired is plain dust, so a withheld forward would lose its deposits. A spare is plain dust too, and a store of 0.3.0 cannot say which dust a payout made. |
| The first input descends from a payout that has posted version 3, or from a genesis under it | Chosen. |

The fourth was the plan. The fifth needs one more bit in a byte that each stored coin already has. No coin has the bit before the posting, at which 0.3.0 stops, so the builds agree whatever anybody signs, and no store needs a migration.
A new set's connector comes from a payout that relies on the set's election, and so has posted the rules. A forward spends that connector, and no reorg can put it first.

It costs one case. If a deep reorg undoes the first handover under version 3, a joint forward of the new set's payments needs a connector of the older set that has the bit. Signers refuse any other, and the payments then wait for the handover or for their owners.
Writing the old memo there would have moved the money and lost the customers.

## One credit for each payment

A list of payments inside one credit would have kept credits few, but made one as large as 60 kB, and a rewind carries a hundred. So each payment has its own, of about 230 bytes. A block's 500 credits are still 10,000 for each Basalt block.
The payment lies within the length of an older field, as `arrived_at` does, so every sealed credit keeps its bytes and its digest.

`deposit` still names the output that paid the vault, because the books' rules for losses and sweeps go by it. It is no longer unique with the account, and we searched for code that assumed so: the table of undone credits, the end of a halt, the list of stolen claims,
the wallet's statement, and three judges. They go by `origin`, which is the payment if there is one.

The first design named only forwarded payments. One stranger's memo for an exchange's account would then have sent its feed back to old Basalt blocks, so a depositor's own memo names its payment too.

## Repeats

A branch of Basalt spends a payment once, so the log can name it twice only with a rewind in between. A credit is therefore a repeat if a rewind at or below its block has undone one with the same origin. That needs the small table of undone credits and no set of all payments,
and it does not matter whether the same forward was mined again or another took the payment. A payment that its sender replaces in the reorg has another outpoint. It is new, and repays the advance that the first one left.

## The coordinator's price

The size now depends on which deposits go, and the coordinator's search goes by their count. It searches with a bound, which takes every entry for the longest, and then prices the chosen group at its real size.
Charging the bound would have overcharged by up to 32 vB a deposit when a few of many accounts are chosen, and put a fair fee outside the signers' band.

Every deposit still pays an equal share. A share by each entry's own size would shift up to 32 vB towards lone accounts, but needs a charge in every entry.
