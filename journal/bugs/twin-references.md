# Another spelling of a used reference was paid, or cancelled in its place

## How it showed

A review found that `--exact-references` paid `1` after `001`, which release 0.3.0 had refused. Independent tests paid `Order-4` after `order-4`,
and were told by `cancel --reference 7` that the request would never be paid, after which `007` was.

## Cause

One flag switched off both the rule for new spellings and the search for used twins. That search knew only zeros, and only lists went through it.

## Fix

The search is part of [the one road to a signature](../one-road-to-a-signature.md), and no flag lifts it. It asks the node for other paddings and letter cases by name, which works at any node.
No list of names can undo a rewritten date. So it also reads the account's newest requests, and refuses a row if one with the same recipient and amount has a reference that a spreadsheet could have turned into this one.
A monthly `JAN-01` and `FEB-01` pass, since a program keeps its layout and changes the parts.

We considered keeping saved rows in the outbox, so that this needs no index. At 450 bytes a row, a month of daily lists would make every command rewrite over 100 MB.

## Cost

A new reference takes three lookups for one word and up to 29 for three, and a plain number about sixty, in calls of 1,000. Without the index, a rewritten date under `--exact-references` is found only while its first payment is unsaved.

## Tests

`no_flag_and_no_command_uses_the_twin_of_a_used_reference` and `a_rewritten_value_is_told_from_the_next_of_its_series`.

## The independent attack

`PO-12A` was paid after `PO-12a`, and `07` after `007`. The search tried five casings of the whole text, and padded only a bare number.
It now tries three casings of each of up to three words, pads any number, and reads the account's newest 100 requests for a single payment too. The test is `each_usual_spelling_is_asked_for_by_name`.
That list needs Basalt, and a payment must not, so the wallet waits only four seconds for it.
Only a chain that compared references without their case could find every spelling.

## Two kinds were left

A last review listed them: a spelling such as `PayPal-7`, and a date that a spreadsheet had rewritten under `--exact-references`. Both were found only at a node with the index, and only among the newest requests.
The cause was the same. The wallet took "I could not look" for "there is none".

Letter case now leaves [a mark on the chain](../marks-of-letter-case.md). That does not work for dates, since consensus would need a model of spreadsheets, and a mark for every recipient and amount would double the list and refuse each salary.
So a new reference that looks like a spreadsheet's work is signed only after a search of all the account's payments. The wallet reads the whole index, or else all blocks, and refuses the row at a node that has pruned some.
We did not remove the flag, which would also have ended it. A list of dates that release 0.4.0 has half paid could then not be finished.

The comparison guessed too much as well. It wanted a part in common, so it missed `02-Sep` for `SEPT2`, and it took `1/5/2027` for the next after `01/05/27`. Any change of layout now counts, and a year is the same with or without its century.

**Cost.** Only files with such references pay it. Without the index, each run reads the chain at the node's rate limit of 2,000 blocks a second, which we computed and did not run on a long chain. An account that changes the layout of its dates is refused for a payment that it has made before.

**What is left.** A date can become a plain number such as `46390`, which is also an ordinary invoice number. It gets the whole search only if the second run has the flag too. A rewriting that keeps the layout and changes the parts, such as `Okt-15` to `Oct-15`, cannot be told from the next of a series.

`a_date_that_a_spreadsheet_has_rewritten_is_not_paid_again_at_a_node_without_the_index` was expected to fail, and now passes with two more spellings. The next section has what became of the rest.

## Three more roads, and the plain number

An independent test of the clients paid twins in three ways, each twice beside a control.

| Way | Cause | Now |
|---|---|---|
| `INV-80` was prepared and signed, `inv-80` was paid by hand, and `submit` paid again. | The search ran only before a signature, and a signed file lasts a week. | `submit` asks for the spellings too. That costs it four lookups for a row such as `order-1017`. |
| One list had `Inv-70` and `inv-70`. | Rows were compared with used references, and with each other only byte by byte. | The second is refused. Both can still be cancelled. |
| Without the index, `49171` was paid after `+0049171`, and `1236` after `1236.000`. | The names that were asked for never combined a sign with zeros, and had two decimal places at most. | They do, up to 15 digits and eight places. A number takes about 80 lookups in place of 60. |

For a date that has become `46390`, the whole search would read all blocks for every list of five-digit invoice numbers, and a node that prunes would refuse them all. But this rewriting can be undone, since the number names one day. The wallet asks by name for that day's usual spellings, and for exponents such as `12e2`, and then compares the terms of any that is used. That works at any node and for old payments.

**Cost.** A number from 43831 to 51135, which are the years 2020 to 2039, takes 100 to 300 more lookups at a node without the index. By our count that is about 7 s for 1,000 such rows at the default rate limit.

**What is left.** A date in another language or layout, such as `Okt-15`, `10/Mar/2027` or one with a time, is not asked for. Nor is a number that has both decimals and padding or a sign, such as `0072.0`, since each such combination adds lookups to every list of numbers. An independent test paid the last three twice. Nor is a spelling such as `PayPal-7` from before version 4, of which a node that has pruned keeps only a hash. `nor_is_a_date_in_an_unusual_spelling` and `nor_is_an_unusual_spelling_from_before_version_4` are expected to fail.

`a_date_that_has_become_a_plain_number_is_not_paid_again_by_a_run_without_the_flag` and `neither_one_list_nor_a_signed_file_pays_two_spellings_of_a_reference` failed before these fixes.

## A list that could not be finished

An independent test of these fixes paid one recipient the same amount on `2027-01-01` and `2027-01-27`. Once the first row was saved, every rerun took the second for its rewritten copy, and paid nothing. A reference that the list still has was meant to be exempt, but the search was given only the open rows. `pay` had done that since the search by terms came, and the new check had brought it to `submit`.

The search now gets all of a list's references. It also counts how often each part of a date occurs, which tells those two apart. `a_half_paid_list_of_dates_is_finished_although_its_rows_look_like_each_others_copies` shows both.

We first had `submit` compare only spellings, since no spreadsheet rewrites a signed file. A further test signed one list before and after a spreadsheet had saved it, and paid both. So `submit` compares terms again, with the account's newest 100 requests and its outbox (`a_list_that_was_signed_both_before_and_after_a_spreadsheet_saved_it_is_paid_once`). The price is that it can refuse `2027-02-01` after a like payment as `2027-01-02`, which `prepare` has left out of the file as saved.
