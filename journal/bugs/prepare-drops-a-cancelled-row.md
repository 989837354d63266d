# The cold key's steps dropped a cancelled row, and all succeeded

## How it showed

In an independent test of the wallet, `prepare`, `sign` and `submit --wait` ended in "2 payments: 2 paid" for three rows. None named the third, which was cancelled.

## Cause

`prepare` left out every row that needed no signature, whether it was paid or cancelled.

## Fix

It writes the file, then names each cancelled row and fails, as `pay` does.

## Tests

`preparing_a_list_names_its_cancelled_row_and_fails_but_writes_the_others`.
It fails without the fix. The run that first showed the bug is now right, with and without its trigger.

## The independent attack

It found nothing. A row that is being cancelled is named too.
