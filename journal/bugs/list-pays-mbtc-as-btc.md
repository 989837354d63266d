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
