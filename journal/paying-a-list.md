# Paying a list, signing cold, and the statement

## The problem

Tried as an exchange would, withdrawals were sound only after we had written a sender. The example saved 9 payments in an hour of chain time. Finance could not reconcile, and a cold key had no workflow.

## A list keeps no state

Each row is a named request, so the chain is the only record that a second run needs. We did not file rows in the outbox. That costs three syncs a row, and would help only on the same machine.
`wallet cancel --reference` covers the one use that such a file had, which is to cancel a request that the node has lost.

The command must know before it signs whether a reference already names another payment.

| Option | Cost |
|---|---|
| Ask `/accounts/{key}/request` for each row. | Each call counts as six, so by the rate limit 2,000 rows would take two minutes. |
| A batch of that call. | Each answer decodes a block of up to 200 kB, so one call could make a signer read 200 MB. |
| Submit, and read the refusals. | The good rows are paid before the owner learns that the file is the wrong one. |
| **A batch that says only whether each reference is used.** | It reads one row each. The wallet then looks up the used ones by id, and asks singly only about those that have another id. |

The wallet keeps no window of its own for the limit of 5,000 waiting requests. It sends until the node says `busy`, and goes on after the next block.

## Reading spreadsheets

The delimiter is whichever one turns some row into a header, so nothing is sniffed from the data. The decimal mark comes from the cells that can be read only one way. `0,05` shows a comma, and `1,250,000` shows a dot.
Other cells never turn `1,500` into 1,500 BTC, though, since that one row may have been typed by hand.

We expected the amounts to be the danger. The references were worse. They have no checksum, and a file that is opened and saved between two runs would pay twice under a rewritten one.
We saved three sample lists again in 164 ways. No amount was misread, but two references were: `1001` had become `1.001`, and another had become `NaN`. Both forms are now refused, like `1001.0` and `1.23457E+11`.
A dropped leading zero leaves no trace in the file, and at first the guide only advised references that begin with a letter. But it leaves one on the chain. The wallet now asks whether a new numeric reference was used with another count of zeros, for the same payment.
Asking for every row would take up to 20 times as long. A spreadsheet rewrites a whole column, so we ask for 50 rows that are spread over the list, in one call. A few repeated rows among thousands of new ones can still pass.
That sample has since [given way to a check of every row](finding-rewritten-references.md). Refusing `007` outright would have refused every list of padded invoice numbers.

That run also showed that we refused `5E-05`, which spreadsheets and Python write unasked. We now accept an exponent where it cannot hide a rounding, and still refuse `1.25E+00`.

An unclosed quotation mark in a column of notes makes a CSV reader swallow the following rows without an error. We refuse any cell that has an address on a later line.

## Cold keys

A PSBT carries the data that its signer needs in order to check the fee. Ours needs none, since the chain sets the fee and a request only limits it. So the file holds exactly what the signatures cover, and nothing in it can mislead the signer.
Named requests make the slow round trip safe: nothing else that the account does meanwhile spoils the file, and preparing it twice pays once.

## Files as people save them

Two lists were rewritten in 124 ways, as Windows, spreadsheets and typists do. None was misread, and each refusal named its line and its cause. One refusal was needless: in a list with a column for units, a `Total` row leaves that cell empty.
It now takes the unit of the row above, which is safe because a total pays nothing and must equal the sum. A payment never inherits a unit. Amounts such as `1.25E+00` stay refused, since a spreadsheet rounds what it shows that way.

A receipt and a prepared file were each rewritten in 22 ways. Every encoding, line ending and order of keys gave the same result, and what was no longer JSON of the right types was refused with its line.

## The statement

The balance at the start of a range could come from three places. Summing from genesis, or back from today, reads the account's whole history at 2,000 entries a second, which would take two hours for each year at 40,000 entries a day.
So the index now keeps the balance after each entry, for at most 17 more bytes a row. The wallet reads only the range, and fails if the entries do not lead from the first balance to the last.

## Figures

These are single runs of a debug build, on nine nodes at 60× speed that shared eight busy cores. The node had its default rate limit, which allows 2,000 items a second.

| Command | Rows or entries | Time | What bounds it |
|---|---|---|---|
| `pay` | 6 | 0.09 s | |
| `pay` | 2,000 | 3.0 s | The rate limit, for three calls a row. It began at height 90, and blocks 92 and 93 took 1,000 each, so the last was 12 deep at 104. |
| `pay` | 20,000 | 37 s | The rate limit. They were recorded within 27 blocks, where 20 is the least possible. |
| `pay`, run again | 20,000 | 23 s | The rate limit, for two calls a row. |
| `prepare` | 100,000 | 53 s | The rate limit. The same checks in `pay` used 1.8 s of CPU. |
| `sign` | 100,000 | 5.1 s | Signing. The result has 46 MB. |
| `payments` | 20 of 22,006 | 0.6 s | |
| `statement` | 2,007 | 1.6 s | The rate limit. |
| `statement` | 22,007 | 11.5 s | The rate limit. |

At real speed a block takes 1,000 requests in 30 seconds, which is twenty times slower than the wallet sends them, so we did not optimize further. The operator's port has no rate limit.
