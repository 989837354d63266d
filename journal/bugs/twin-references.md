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
