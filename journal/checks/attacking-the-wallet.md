# Trying to make the wallet pay wrongly

An independent test took the [new reader of lists](../reading-a-list.md) and the [one way to pay once](../one-way-to-pay-once.md), as a user would, on real processes.
It succeeded against the reader, and so did [a second test](#a-second-test-of-the-mended-reader) against the mended one. [A third](attack-lists.md) took up what they left.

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

## A second test of the mended reader

LibreOffice saved 860 files in four locales, with three separators and three encodings. They had seven layouts, and a `SUM` below the rows or above the header. `prepare` read each with its own total and with the right `--total`.
The damage was of new kinds: cells that move up or down, two cells or a whole column that move left, a deleted heading, merged cells, a hidden row, a filled-down address, an amount stored as text, an error value,
formats that round, two swapped cells and one column sorted alone. Among the 716 others below are also 24 clean files that it only opened and saved.

| | Own total, before | Own total, after | `--total`, before | `--total`, after |
|---|---|---|---|---|
| Of 144 whole files, read rightly | 84 | 96 | 108 | 108 |
| Of 716 others, read wrongly | 60 | 48 | 60 | 36 |

No whole file was read wrongly. The 36 that even `--total` does not help have a format that puts `₿` before each amount, and the refusal names the cell. The other 12 have a note that is a number in one row and empty in another.

**A row was paid twice, although `--total` was right.** Deleting a reference can move the cells below it up, so that the label `Total` becomes the last row's reference. If it was that row's own reference, a second run paid the row again.
The wallet had such a rule, but only for a list without a control total. That was the wrong place, since no total guards a reference. It is now one of the rules for new references, so a list that has paid such a row can still be finished.
A label that the wallet does not know, such as `Razem`, still passes.

**The first mend refused ordinary files.** Of 56 that we typed, it refused 12 for want of `--total`, and now 8. Three rules were wider than their reasons.

- If the last column is one that every row needs, no cell can move unnoticed. The exception for references that come last was one case of that, and a separator at the header's end defeated it. The same rule now lets such rows end with a separator that the header lacks, which even `--total` had not helped.
- If only notes follow the amount, another number takes its place only when a cell is deleted, which leaves the last one empty, or when a comma cuts it. So notes that are always filled may be numbers.
- An amount whose address was deleted moves left. A line such as `Rate,,,1800` therefore casts no doubt.

We kept the refusal for a note that is a number in one row and empty in another. `order-2,ADDRESS,18,` is both a row without a note and one whose note has become its amount, and only the look of the number could tell them apart.
Another 13 typed files are refused even with `--total`, each with its line and a remedy. Most have a line such as `---,---,---` or `Count,,2`, which has something under the amounts.

These are still paid wrongly, and nothing in the file shows it:

| Slip | Files | Does `--total` stop it? |
|---|---|---|
| With German or Brazilian settings, LibreOffice opens `0.005`, `0.012` and their total `0.017` as 5, 12 and 17. It takes three decimals in every amount. | 4 | Yes |
| An amount and its dollars are swapped. | 8 | Yes |
| An amount is deleted, and the list's only note that is a number takes its place. | 4 | Yes |
| The amounts are sorted without their rows. A second run refuses that, but a first one pays it. | 36 | No |

The first needs no slip of the user's, and a total that the exporting program wrote does not help. We considered distrusting a total if every amount is a whole number of BTC, but that is a guess by looks, and refuses sound lists.
It is the best reason so far never to trust a file's total. A second run also paid `Inv-1` after `inv-1`, since references are compared as bytes.

Of 43 files that we damaged by hand, 22 are accepted. Besides the kinds above, they have text that the wallet shows and ignores, such as `Amounts in mBTC` or a note with an address in it, or end at a subtotal that has another name, such as `Page total`.
Some have amounts that were all cut in two, along with their total, or a row without an address that passes for a total or for text.
Of 119 mechanical rewritings of two lists, none was misread. On a running network, `sign`, `submit` and `cancel-list` paid nothing wrongly with a wrong total, a file that was cut short or unsigned, or a cancellation that came too late.
A prepared file whose payments we had doubled was paid once, although `sign` and `submit` counted them twice.
