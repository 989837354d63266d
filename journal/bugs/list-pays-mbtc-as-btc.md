# A column of mBTC was paid as BTC

## How it showed

An independent test of the wallet had the columns `Amount (mBTC)` and `Currency`. The wallet advised `--amount-column`, and with that paid 2.5 BTC for 2.5 mBTC.
It also read `Amount (SEK)` as BTC, and a row of `2,BTC` as 2 sat under `--unit sat`. Amounts with ten decimals were refused although the last were zeros.

## Cause

In a heading that the owner had named, every word that was no unit was dropped. The unit then came from elsewhere.

## Fix

Whatever stands in brackets or after "in" must be a known unit, and no word may be a scale, another currency or a multiple of BTC or sat. A list of allowed words would be simpler, but a heading may be in any language.
`BTC` in a row means the currency only if the amount's own heading says sat, and that column is not called a unit. Zeros beyond a unit's last place are dropped.

The first version of the second rule let `BTC` fall into the match arm for satoshis, and read 2,000 sat as 2,000 BTC. Its own test caught that.

## Cost

A file whose only unit is `--unit sat`, and whose rows say `BTC`, needs `--ignore-column` for that column.

## Tests

`neither_a_flag_nor_another_column_overrules_the_unit_in_the_heading_of_the_amounts`, `a_row_that_says_btc_is_paid_in_sat_only_if_the_headings_make_that_its_currency` and `zeros_beyond_the_last_place_of_a_unit_mean_nothing`.

## Headings that no list had

A later independent test paid columns headed `Amount Ft`, `Amount zł` and `Amount 1e-3` as BTC, with `--unit btc` or a column of units. The rule was a list of what is refused, and no such list has every currency in every language.

We first meant to refuse short words and any second unknown word. That still passes `Forint` and `金额元`. So a heading now takes its unit from a flag or another column only if each of its words is known to name none. Any other heading must name the unit itself, or each cell must. A factor such as `1e-3` is refused everywhere. At first any digit was, and an independent test of this fix found `Q1 payout (BTC)` refused for that. We then listed the factors, which was the old mistake again: the next test paid `BTC x .001`. Now every number is refused but a year and one that counts, as in `Q1` and `Week 12`.

**Cost.** A script with an unusual heading and `--unit` must add the unit to that heading once. `a_heading_that_the_wallet_does_not_know_is_paid_if_it_or_each_cell_names_the_unit` and more headings in the first test above failed before.
