# A month in an unknown language hid a rewritten reference

An independent test of the wallet suspected that `2027-05`, saved as `maj-27`, would be paid again. We added languages to our table, and `touko.27` still passed.
Our second fix took any unknown word for any month, unless the list had that word with a running number. Another test then paid `TOUKO-15` twice beside `TOUKO-100`, and had `FEB-17` refused after `order-1017`.

## Cause

A word was checked fully only if our table of months had it. The exception for running numbers was false, since a spreadsheet rewrites `TOUKO-15` and leaves `TOUKO-100`.
The comparison also had no direction, so it matched texts of which neither could have come from the other.

## Fix

Within one language, the check no longer needs the table. In `list/words.rs`, each text has the traces that it shows if a spreadsheet wrote it, and those that a spreadsheet could make of it. Two are twins if one could be made of the other.
Any word may become any month's number, the number of its day, or an abbreviation of itself. A month's number may become any word.

A series excuses only two kinds of match: another number in the very same shape, and a word that the spreadsheet would have had to supply. For a row that may be the copy, the list must have a text such as `order-5`, which no spreadsheet would have left.
For an earlier reference, it is enough that the account has that shape with one or three digits.

| Option | Outcome |
|---|---|
| A library with every locale's names | It is still a list, and spreadsheets have their own. We did not try it. |
| Any word, unless the list has it with a running number | It paid twice, as above. |
| Any two words with the same numbers | It would refuse `refund-1` after `order-1`. We did not try it. |
| **What a spreadsheet can make of a text** | We had Gnumeric 1.12.55 save 14 forms of each month's names in 15 locales. Our first version missed 601 of the 10,385 rewritings, mostly years that had grown to four digits. Others were `Gsh` for `gusht` and `nov` for `noiembrie`. The present one finds all, in both directions. |

## Deleting the table was wrong

We first deleted the table, and knew only the English names. An independent attack then had Gnumeric read `Okt-15` in German and export it in English, and the list was paid twice.
Without a table, `Oct-15` after `Okt-15` is `refund-15` after `order-15`. So the table is back, for files that pass between two languages. An unknown word may also become any month that we know, and the reverse.

The same attack cancelled `1-1`, after which every hundredth of `order-1001` to `order-1500` was refused. A far year now matches only a whole date, as LibreOffice writes it. And a cancelled reference without a word stops no row of a numbered series.

Between two languages that the table both lacked, a month still passed unless its two names began alike.

With the first version, `pay --wait` paid 100,000 rows of `order-N` in 62 s on a busy machine, each once and exactly, and a second run paid none.

## Knowing the languages after all

Two double payments remained. If the copy `iun-27` was paid first, and the account had `iun-100`, the original `iun-2027` was paid too. And `TOUKO-15` was paid again as the Lithuanian `geg.-15-2027`.
With `order` for `iun`, the first are the references of a sound shop, so no rule can tell the two without knowing the language.

| Option | Outcome |
|---|---|
| Refuse whenever the recipient and the amount are the same, and the numbers fit | A twin already counts only then. It would refuse `order-2027` after `order-27` in any series of equal payments, and a salary's `touko-27` after `huhti-27`. Our tests demand both, so we did not build it. |
| Also demand another layout of the same numbers | It misses `geg-27` for `touko-27`, and all of the first bug. We did not build it. |
| Replace the small table with one of all languages | Pooled, `mar` and `may` are both May, and `oct` and `nov` both November. An English salary would be refused. |
| Let no series excuse a word of the large table | `pay`, `fee`, `doc` and `sal` are all months somewhere, so `pay-2027` would be refused after `pay-27`. |
| **A large table beside the small one** | Two words that the small table lacks are twins if they name the same month anywhere. For a month's name, only a used reference such as `iun-5` shows a series, since a spreadsheet would have rewritten that. |

`scripts/month-names` makes `list/months.txt` from glibc 2.36, CLDR 49 and LibreOffice 7.4. It has 2,040 words, of which LibreOffice alone gave about 200. We had no Excel, and a name that only it uses is treated as `order` is.
Our first version took `pay-2027` for a translation of `pay-27`, which the new test of running numbers caught.

The table also showed that salaries were refused in many languages, as for the Romanian `feb-27` after `ian-27`. Two words are now no twins if one language has both and they never name the same month.
Of the 13,774 pairs of months within a language, 3,048 were refused for the same payment, and now 370 are. Of those, 247 are new, such as the Croatian `srp-27` after `lip-27`, which is also how a Polish July comes out in Croatian.
The Swedish `maj-27` after `mar-27` is still refused, and so is `refund-15` after `ref-15`.

An independent attack then had LibreOffice save the Croatian `listopad-2027` as `10/01/27`, and it was paid twice, since the small table knew `listopad` only as the Polish November. That word is now disputed, as `lis` was.
Each other word of the small table also matches the number of any month that it names elsewhere, as `Jan` does June in Sotho. `a_date_is_not_paid_again_although_we_know_its_word_as_another_month` failed without that.

The same attack cancelled the copies `05/01/15` and `05/01/50`, and their originals `TOUKO-15` and `TOUKO-450` were paid, because a cancelled date stopped no row of a numbered series. It now does if the row's word names one of the date's numbers as a month.
So a cancelled `7-17` stops `pay-17`, `pay-117` and so on. `the_original_of_a_cancelled_copy_is_not_paid_although_the_list_has_running_numbers` failed without that.

## What stays open

An account that has paid `pay-5` and `pay-27` must be able to pay `pay-2027`, although in Asturian the second may have been a copy of the third. The same goes for any month that the small table lacks. And `may-27` must be paid after `mar-27`, although one language writes May as `mar`.
The wallet sees the same references either way. `a_twin_is_found_although_a_sound_account_could_have_the_very_same_references` is expected to fail.

## Cost

Every list with references such as `order-1017` now makes a machine read the chain once, since LibreOffice takes `MAR-450` for a date. References with two words do not.

A twin matters only if it was cancelled or made the same payment. `46522` is then refused after `order-15`, as it must be after `TOUKO-15`.
An independent attack found three more such refusals that the large table causes: `2027-05` after `mar-2027`, `win-10` after `pay-10`, and `pay-1990` after a series from `pay-10` to `pay-129`.

## Tests

`a_date_with_an_unknown_month_is_found_although_the_list_numbers_other_rows_alike` and `an_order_number_is_not_taken_for_a_month_and_a_year` were expected to fail, and now pass with more forms.
`a_month_in_any_language_stops_a_list_but_a_series_that_reaches_the_years_does_not` runs real processes. So does `neither_the_original_of_a_paid_copy_nor_a_translation_is_paid`, which we did not run without the fix.
`an_original_is_found_although_its_copy_was_paid_first_and_looks_like_one_of_a_series` and `a_month_is_found_although_it_has_passed_between_two_unknown_languages` were expected to fail, and now pass unchanged.
`a_date_is_not_paid_again_in_any_language_although_the_account_numbers_other_rows_alike` and `a_salary_is_paid_under_the_name_of_each_month` failed without the large table. `running_numbers_are_paid_although_every_row_makes_the_same_payment` passes with and without it.
`a_list_that_has_passed_between_two_languages_is_not_paid_again` and `a_cancelled_reference_that_may_be_a_date_stops_no_series_of_orders` cover the attack, whose scripts now pass.

With the large table, the seeded lists still pass. Two lists were saved again in 126 ways, with the same results as before. `pay --wait` paid `pay-1` to `pay-4000` in two lists, all with one recipient and one amount.
