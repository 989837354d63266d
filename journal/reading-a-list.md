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
  It is the same file as one in which somebody typed that reference, so we left it, took that one slip out of the test, and say in the guide to put references first.

Words still matter in one direction. `Total for January 1.5` has nothing in the amount's column, so it is plain text by the rule. But a list that contradicts itself should not be paid, even if `--total` agrees with its rows.
So text that says "total" and ends with an amount is checked. If that misses a line, the line is shown and the list still needs its control total. The price is that `Total last month: 3.5` is refused.

We considered letting a list of one row, or one with only subtotals, do without a control total. A file that is cut short looks like either, so neither does.
`prepare` demands the total too. We could have noted its absence in the file for `sign`, but an offline machine with the last release refuses a file with a new field.

## References

A new reference must survive a spreadsheet, and then no rewritten copy of it can exist. That replaces comparing spellings, and reading the chain for it. The table of months now only refuses.
It keeps every language, but lacks `pay`, `fee`, `api`, `doc`, `win` and the Roman numerals of one letter, which begin far more references than dates.

What earlier releases paid is accepted as it stands. Its rewritten copy is refused, unless that is a plain number. For lost zeros the wallet asks the node. It no longer notices `4917` after `+4917`, or a day's serial number after a date, which the old model did.

## Speed

All of the 55 s that `prepare` took for 100,000 rows were the rate limit: a hundred calls that each cost 51. To look a reference up is one read, so 250 now cost what 20 did.

A plain number has up to 63 spellings with zeros, which makes six million look-ups for such a list, or five minutes. A route that tried them at the node would only have hidden that work from the rate limit, and on a large store each is a read of the disk.
Trying only 20 digits would take 75 s and leave a gap. So the wallet tries them all, unless the node's index can list the account's requests in fewer calls.

A second `prepare` of a list that is paid already still costs 51 calls for every 1,000 rows, since it reads each one's status. A list of transfers costs one call for each recipient. We changed neither.
