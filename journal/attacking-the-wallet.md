# Trying to make the wallet pay wrongly

An independent test took the [new reader of lists](reading-a-list.md) and the [one way to pay once](one-way-to-pay-once.md), as a user would, on real processes.
It succeeded against the reader, so the mended reader has not had an independent test of its own.

## Files that a spreadsheet has saved

LibreOffice saved lists of three rows with a `SUM` below them, in seven layouts and four locales, with three separators and three encodings. Each was saved whole, and with one cell of a row deleted or inserted.
That gave 28 whole files and 240 damaged ones. `prepare` read each with the file's own total, and with the right sum in `--total`. It read all whole files rightly, before and after.

| The 240 damaged files | Wrong amount | Only a wrong reference | Right | Refused |
|---|---|---|---|---|
| Own total, before | 24 | 4 | 36 | 176 |
| Own total, after | 0 | 0 | 16 | 224 |
| `--total`, before | 0 | 4 | 36 | 200 |
| `--total`, after | 0 | 4 | 32 | 204 |

The worst took order number 1018 for 1,018 BTC. Another took 45.25 dollars for BTC under `amount,usd,note`, where the note had filled the dollars' cell.
The cause is that a spreadsheet pads every row and recomputes its sum. So neither counting cells nor the total shows anything. The seeded test had missed this, since its total was always the one that was meant.

| Option | Outcome |
|---|---|
| Never trust a file's total. | It is the only complete rule, but every script would need `--total`. |
| Demand that more kinds of column be filled. | That is one exception for each heading, and misses a cell that is inserted. |
| **Trust it only if every row has the same run of numbers after its amount.** | Any move that puts another number in the amount's place lengthens or shortens that run. The price is that a script needs `--total` if a column of ids there is only partly filled. |

A new seeded test recomputes the total after the slip. At its seed 142 it found a second kind, which we had thought needed references without digits: a row whose address is deleted looks like text, and the sum leaves it out too.
So a line among the payments that has a number and another cell also takes away the trust. The first rule still needs a sound row to compare with, and a note that is itself a number can hide a move.

## Other finds

- A list that was cut short after its first `Subtotal` had a control total.
- Rows between `/*` and `*/` were paid, and a `Total` row into which the address had been filled down counted as a payment. Tests of release 0.3.0 had guarded both, and had no successors.
- After release 0.3.0 had paid `+4917` and `2001.0`, the wallet sent `4917` and `2001` as new payments. Three more spellings are now looked up for each number. A date's serial number, and `5000` after `5e3`, still pass.
- `withdraw --new --wait` took for its own any like payment that a run without `--wait` had made, however long ago, and succeeded. Its author found that at the same time, and made such a run fail.
  We had allowed it for the day that a signature lasts, and dropped that: it would still have taken a payment of an earlier release, whose signature never ends.
- `prepare` dropped `--max-fee` for a single transfer. A row with another separator was said to lack its address.

## What no rule can catch

`ADDRESS,1,Alice,` under `address,amount,reference,name` is, byte for byte, also a sound row with the reference `Alice` and no name. To refuse it is to refuse every such list with an empty last cell.
So the author was right that it cannot be decided. But the slip is back in the seeded test, which demands that the recipient and the amount stay right, and that only this slip changes a reference.
Likewise `wages,,0.5` is the same as `Razem,,0.5`, a total in Polish. Both have a test that is expected to fail.

## What held

These ran against nodes of release 0.3.0.

- A list of 300 rows was run 32 times from two copies of one key, at random nodes, and 16 runs were killed. It made 300 payments.
- Five payments with `--new` were each killed six times and then finished, and four runs of a sixth started at once. Each was made once.
- Two machines raced twice with other amounts under the same 20 references, and twice with `pay` against `cancel-list`. Each time, only the winner succeeded.
- A list that the wallet of 0.3.0 had left paid, held up and unsent was finished with each row paid once, and so was its payment with a nonce.
- `submit` and `cancel-list` failed, and named the rows, for a signed list with a cancelled row and for cancellations that came too late. Of 13 flags that did not apply, 12 were refused.

We did not measure `prepare` for a long list that is paid already or has transfers, and did not repeat the trial of references in 14 locales.
