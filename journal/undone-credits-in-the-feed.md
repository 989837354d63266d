# Undone credits in the feed

## The problem

The feed listed credits and no rewinds. A payment that came back from a deep reorg under another txid was a second `saved` entry, so [its customer was credited twice](bugs/replaced-payment-credits-twice.md). One that never came back stayed credited.
The cure had to meet three conditions. It reads only sealed blocks, so that every node has the same feed. A client of release 0.4.0 is no worse off. And its cursors stay valid.

## What the feed says

| Option | Result |
|---|---|
| Know a payout's payment by its withdrawal's number | A credit does not carry that number, so it needs new rules, and a node that has joined lacks the old payouts. It helps with no other sender. |
| Call a credit `repeated` if it pays the same amount to the same address as an undone one | An unchanged client's total would be the greatest that the true total has ever been. That is never too little, and right for a replaced payout. But if the first payment is mined again after all, the second must get its `saved` entry late, from another payment's credit. Whether a credit is the last of its like also depends on every block since the rewind. A node that prunes would have to answer `pruned` at that cursor for good. Argued, and not built. |
| List each undone credit | Chosen. It is exact for every sender, and each entry follows from one block. An unchanged client is as wrong as before, so the changelog gives the new step. |

## How it says it

| Option | Result |
|---|---|
| A new kind, `undone` | The first plan. `FeedEntryKind` of 0.4.0 has no catch-all, so its wallet and every generated client would fail at that page, and stop crediting all customers. |
| The kind `repeated`, with an amount of 0 | The second plan. An earlier test's client keeps the first entry of each txid, output and kind. It would have dropped the real repeat, and miscounted the balance by 1 BTC. |
| A list beside `items`, or a parameter | The right answer would not be the default, and a client that stores each entry's cursor could skip some. |
| The kind `unattributed`, an amount of 0, and a new field `undone` | Chosen. The old guide says to pass over that kind, and `amount` less `repaid` still adds up to the balance. |

The one old program that notices is `wallet statement` of 0.4.0. It warns that a deposit lacks its customer, and calls that statement incomplete.

## Setting, not subtracting

The guide first said to debit `undone` and credit `repeated`. But a client whose cursor has passed an old rewind would then add the repeat to the first credit. So would one that moves between a node of 0.4.0 and a newer one.
Each entry now states what its deposit counts for, and the client sets its row to that. A missed entry then does no more harm than before, and the whole feed can be read again. The price is that pages must be booked in order, so the example checks its cursor inside the transaction.

## Its place

A rewind comes before its block's credits, but no cursor lies between `H-0-0` and the first credit. So the undone entries come last, from record 1,000,000 on, and a payment that the same block credits again has none. No old cursor moves.

## Older sets

A credit of a set from before version 3 names no payment, and at first the feed had no entry for its undoing. [It now has](bugs/older-sets-undone-credit-stays-in-the-feed.md).
