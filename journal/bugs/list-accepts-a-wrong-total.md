# A list with a wrong total was paid

## How it showed

An independent test of the wallet paid 51.25 BTC under a `Grand total` of 1.25, and 12.5 BTC under `Total,1.25`. `Total: 9 BTC` was taken for a note.

## Cause

Any label could match the sum of the last section, and a total whose amount cell was empty passed.

## Fix

`list/totals.rs` gives each label its rows. A subtotal covers its section, a total all since the last total, and a grand total the file. Any of them may also state the sum of all rows so far.
If the amount's cell is empty, the figure is looked for in the rest of the row. A row with an address whose reference is `Total` is refused.

## Cost

A total row that sums only another column, such as fees, is refused unless its label says so.

## Tests

`a_total_must_be_right_wherever_it_stands`, and the seeded test of damaged lists.
They fail without the fix. The run that first showed the bug is now right, with and without its trigger.

## The independent attack

`Total amount 900000` and `Total: 900000 (2 payments)` still passed, while `Total payments: 2` and `Total in USD: 285000.00` were refused below a right total. All four are now read as meant.

A later test of the clients paid 10.5 BTC under `Total (excl. fees): 1.5 BTC`, under `Total payout 1.5`, and below a `Total,,1.5` in the title. Any mention of fees made a total one of other money, and a number counted only after certain words.
A label that leaves fees out now means the payments, and more words announce a sum. A plain total above the header is checked as a grand total.
We first took any number with decimals for a sum, and read a title by the table's columns. An independent attack had eleven sound lists refused that way, as for `Total commission 0.003` and `Totals 2027`, so we undid both.
`a_date_or_other_money_beside_the_word_total_stops_no_list` guards them. A number after an unknown word, as in `Total batch 7`, is still no sum. `a_total_must_be_right_although_it_has_a_remark_or_stands_above_the_header` failed without the fix.
