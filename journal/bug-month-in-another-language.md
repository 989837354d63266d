# A month in an unknown language hid a rewritten reference

An independent test of the wallet suspected that `2027-05`, saved as `maj-27`, would be paid again. We added languages to our table, and `touko.27` still passed.

## Cause

A word was a month only if the table had it.

## Fix

In `list/words.rs`, any unknown word may be any month, and a lone word may be a truth value. What is compared is what every language keeps: the day and the year. Two unknown words match only if one abbreviates the other.
The table now only tells `JAN-01` from `FEB-01`. A time may also be written with dots.

| Option | Outcome |
|---|---|
| A library with every locale's names | It is still a list, and spreadsheets have their own. We did not try it. |
| Reading every `order-N` as a date | Every list would read the chain, and `order-27` would be a twin of `order-2027`. |
| **Any word, unless the list has it with a running number** | A spreadsheet writes only days and years beside a month. So a list that has `order-100` shows that none of its `order-N` came out of one. |

We compared the table with the 1,165 ASCII names of months in glibc's locales. Eight of its abbreviations are another month somewhere, such as `out` in Haitian. Seven now count as any month, as do `lip` and `lis`. We left `jan`, which is June in Sotho.

## Cost

A list whose references have only small numbers, such as `order-17`, now makes a machine read the chain once. `order-5` is refused if `JAN-05` was cancelled or made the same payment, and so is `iun-27` after `mai-27`.

Two ways remain that need a second slip. One is a date in an unknown language whose format the user has removed, so that it shows the number of its day. The other is to pay the spreadsheet's copy first, and then an original such as `TOUKO-450`.
Catching the first would make one cancelled `order-5` refuse some 500 plain numbers, and the second is the table's second option.

## Tests

`a_month_in_any_language_is_a_twin_of_its_number` was expected to fail. It now passes with more forms, which we wrote from memory. `a_word_that_the_list_has_with_a_running_number_is_no_month` is new.
