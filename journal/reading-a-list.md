# Reading a list without guessing

## The problem

The reader of lists had grown to 4,168 lines. It tried to tell a damaged row from a sound one by its looks, and a rewritten reference from a new one by a model of spreadsheets.
An independent trial still made it pay wrongly in five ways, each with exit code 0. It paid 20 USD as 20 BTC under `Currency Code`, skipped a wrong total that named a month, paid rows below the grand total,
paid the dollar column of a short row, and wrote payments for `prepare LIST --cancel`. Each earlier patch had added a guess, and the next bug lay between two guesses.

The cause is that an amount and a reference have no checksum. No look at a row shows whether 12.5 was meant as 1.25.

## Options

| Option | Outcome |
|---|---|
| Patch the five. | That was the last round's way, and [both the code and the bugs grew](finding-rewritten-references.md). |
| Accept only RFC 4180 with three columns, and no titles or totals. | It is the smallest, but refuses nearly every file that a spreadsheet user has. We did not build it. |
| **Let the header decide, and demand a control total.** | Every slip in an amount changes the sum, so one check replaces the guesses about amounts. References get a rule of their own. |

## What the total does not cover, and what covers that

- **A total that shares the slip.** `1,25` and `2,50` with `Total,,3,75` add up when all are cut at the comma. A total that may have been cut is therefore checked, but is no control total.
  A sum that a spreadsheet makes of the column also includes a dollar figure that has moved there. So a row needs all its cells, and a column of dollars must be filled.
- **The decimal mark.** `1,500` and `2,250` make `3,750` either way. We dropped the guess that several such amounts in sat are thousands.
- **A payment that has lost its address,** and equals the sum above it. With equal amounts that is the second row of every list. A label with a digit is taken for a reference.
  So is a bare word, if the list has such references or the line covers one row. Only ten words for "total" are exempt.
- **A row under another reference.** The seeded test found this at its 990th list: under `address,amount,reference,name`, a row that loses its reference and is padded again is paid as `Alice`.
  It is the same file as one in which somebody typed that reference, so we left it, took that one slip out of the test, and say in the guide to put references first. [An independent test](checks/attacking-the-wallet.md) has since put the slip back, and mended other gaps that this page leaves.

Words still matter in one direction. `Total for January 1.5` has nothing in the amount's column, so it is plain text by the rule. But a list that contradicts itself should not be paid, even if `--total` agrees with its rows.
So text that says "total" and ends with an amount is checked. If that misses a line, the line is shown and the list still needs its control total. The price is that `Total last month: 3.5` is refused.

We considered letting a list of one row, or one with only subtotals, do without a control total. A file that is cut short looks like either, so neither does.
`prepare` demands the total too. We could have noted its absence in the file for `sign`, but an offline machine with the last release refuses a file with a new field.

## References

A new reference must survive a spreadsheet, and then no rewritten copy of it can exist. That replaces comparing spellings, and reading the chain for it. The table of months now only refuses.
It keeps every language, but lacks `pay`, `fee`, `api`, `doc`, `win` and the Roman numerals of one letter, which begin far more references than dates.

We had LibreOffice 7.4 open and save 12,745 generated references in 14 locales, with its detection of special numbers on. The rule accepted 8,856. In ten locales none of those was rewritten.
The other four showed what we had missed: `R$007` in Brazil, `5em` in Sweden, `x-1` in Czechia and `R-5` in South Africa. We added the first two. The last two stay, since one letter is a common prefix, and it is their copies that are refused.
`R-5,00` was not refused at first, and so was the only way that we found to pay a row twice. The rule now accepts 8,311 of them. Of those, 33 are rewritten in Czechia and 53 in South Africa, and every such copy is refused.

What earlier releases paid is accepted as it stands. Its rewritten copy is refused, unless that is a plain number. For lost zeros the wallet asks the node. It no longer notices `4917` after `+4917`, or a day's serial number after a date, which the old model did.

## Speed

All of the 55 s that `prepare` took for 100,000 rows were the rate limit: a hundred calls that each cost 51. To look a reference up is one read, so 250 now cost what 20 did.

A plain number has up to 63 spellings with zeros, which makes six million look-ups for such a list. By the rate limit's arithmetic that is five minutes. A route that tried them at the node would only have hidden that work from the rate limit, and on a large store each is a read of the disk.
Trying only 20 digits would take 75 s by the same sum, and leave a gap. So the wallet tries them all, unless the node's index can list the account's requests in fewer calls.

| `prepare` of 100,000 new rows, at a node with the index and the default rate limit | Three runs |
|---|---|
| Release 0.3.0, a release build, `order-N` | 56.0, 56.3 and 56.7 s |
| A debug build, `order-N` | 5.6, 5.8 and 6.1 s, of which the rate limit needs 4 |
| The same with numbers for references, in a new account | 7.2, 7.4 and 7.5 s |

Each network had nine nodes on four cores of a busy machine. The two builds ran one after the other, and not in turns.

A second `prepare` of a list that is paid already still costs 51 calls for every 1,000 rows, since it reads each one's status. A list of transfers costs one call for each recipient. We changed neither.

## What else we tried it on

LibreOffice saved a list with a title, subtotals and a footer in 8 locales, 3 pairs of separator and encoding, and 5 formats of number. Of the 120 files, 89 were read rightly and none wrongly.
The 24 whose format had rounded the amounts were refused. So were four with no-break spaces in a Windows code page, and three in India's groups of two digits, each with its remedy.

Release 0.3.0 half paid three lists, with `order-1`, `0001` and `JAN-01` for references: three rows were paid, three were in its outbox and lost by the nodes, and three were unsent. After the upgrade each row was paid once.
The unsent rows of the last two lists needed `--exact-references`.
