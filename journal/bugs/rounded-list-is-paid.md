# A script paid a list that a spreadsheet had rounded

## How it showed

It was a documented limit. An independent test showed it on the real programs: a format with three decimals rounded four rows and their sum, and `--yes` paid all four wrongly.

## Cause

The file's own total could confirm a list. A spreadsheet's sum repeats every mistake of its column, and three rounds of rules for telling when had each been beaten.

## Fix

Without a prompt, only `--total` confirms a list. A total in the file is still checked.

## Cost

A script that relied on the file's total must give `--total`.

## Tests

`the_files_own_total_confirms_no_list_for_a_script`.
