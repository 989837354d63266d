# A statement let a spreadsheet rewrite references

## How it showed

An independent test of the wallet found no apostrophe before `JAN-01`, `1Jan` and `true`, and Gnumeric rewrote each.

## Cause

The statement had its own idea of what a spreadsheet rewrites, in which a text with letters was safe.

## Fix

It asks `could_rewrite`, which rests on [the same readings](../finding-rewritten-references.md) as the check of lists.

## Tests

`a_reference_stays_text_in_a_spreadsheet`.
It fails without the fix. The run that first showed the bug is now right, with and without its trigger.

## The independent attack

`SEP-101` was left unmarked, and LibreOffice made a date of it. The readings now cover it.
