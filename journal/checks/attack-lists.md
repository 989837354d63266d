# A third attempt to make the wallet pay a list wrongly

An independent test took up what [the first two](attacking-the-wallet.md) had left. **It made the wallet pay wrongly both before and after its own fixes,** so the reader has still not survived such a test.

## The files

LibreOffice 7.4 saved 312 lists in eight locales, with three separators and three encodings. `prepare` read each at a running network, once with the file's own total and once with the right sum in `--total`.
We compared the rows that it showed with those that were meant. The 160 whole files had 13 formats of number, five other layouts, titles and the program's own subtotals.
Another 104 had a slip: a format that changes the amount, a deleted address or reference, or a hidden row. The last 48 were sound lists that it only opened and saved.

| | Own total, before | Own total, after | `--total`, before | `--total`, after |
|---|---|---|---|---|
| Of 160 whole files, read rightly | 144 | 146 | 144 | 154 |
| Of 104 with a slip, read wrongly | 32 | 8 | 24 | 0 |
| Of 48 that were opened and saved, read wrongly | 12 | 0 | 0 | 0 |

No whole file was read wrongly. We wrote the fixes with these slips in view, so the zeros show that they work, and not that nothing is left.
The six whole files that `--total` does not help are in a Windows code page. Four have no-break spaces between thousands, and in two the code page has turned `₿` into `?`. Each refusal names the cell.

## What changed

**A row without its address no longer vouches for the list.** `wages,,0.5` cannot be told from a total in an unknown language, but nothing forces us to decide. The line must still be a right sum, and it is no control total.
A person is told of it at the prompt, and a script needs `--total`. Eight more words for a total keep that from costing most users anything. They also keep `Razem` from moving up into a deleted reference, which another unknown label still can.

**A total does not count if the other decimal mark could have made every amount.** Such a spreadsheet turns `0.005` BTC into a whole number, and we found that it likewise turns `750,000` sat into 750, which is above dust.
The second test had rejected this rule as a guess by looks. It only refuses, and follows from what the misreading can produce. Its price is the eight whole files of 1 and 2 BTC, for which a script now needs `--total`. The seeded test gives that to such lists too.
One amount with a fraction lifts the doubt, because the total no longer adds up if only some rows were misread. Someone who retypes just those rows above a `SUM` defeats that.

**A cell that is unlike all references does not replace a deleted one.** The row is refused if its last cell is empty, and its reference is the only one without a digit, or without a letter. That is a rule by looks, and only narrows the bug.

Amounts with `₿`, and India's groups as in `12,50,000`, were refused needlessly and are now read. The sign gives no unit, since some write it before satoshis.

## What no rule can mend while ordinary files are paid

| Still paid wrongly | The only complete rule | What that would refuse |
|---|---|---|
| Under `address,amount,reference,customer`, the row `ADDRESS,1,703,` has lost its reference 1018, among other plain numbers. | Refuse an empty last cell wherever the reference follows the address and the amount. | Every such list in which a note is left out. The two files are the same, byte for byte. |
| A format with two decimals saves 0.0512, 0.0213 and their sum as 0.05, 0.02 and 0.07. These are the eight files above. A `SUM` shares any other slip in its column too. | Never trust a file's total. | Every script that does not give `--total`. |

We kept the design, which lets a file state its control total. But all three tests have beaten that trust, and none has got a wrong sum past `--total`.
Dropping it would also delete every rule about a total that may not count.

We also considered asking the node whether a new row's recipient and amount were paid under another reference. That needs the index, and refuses every payment that recurs.

## Speed

A release build ran at a node with the index and the default rate limit. Nine nodes and the wallet shared four cores of a busy machine. It did not have the changes above.

| 100,000 rows | Seconds |
|---|---|
| `prepare`, with `order-N` | 5.6, 5.7 and 5.7 |
| `prepare`, with plain numbers | 7.6, three times |
| `statement --csv` of as many transfers, each of which it listed | 10.4, 7.9 and 7.1 |
| `prepare` of those transfers once they are paid | 59, in one run |

The first statement began four seconds after the last transfer was saved, and missed the target of 10 s. We did not find out why. The last figure is the rate limit's price for reading each row's status, which we left.
