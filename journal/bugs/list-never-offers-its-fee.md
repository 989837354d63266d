# A second run never offered its higher fee

## How it showed

In an independent test of the wallet, 99 of 300 rows stayed held for their fee while a run with a high `--max-fee` waited for the price to fall.

## Cause

That run had begun while the rows waited and were not yet held, and it took them for sent.

## Fix

A run sends its own signature for every row that is not recorded, and again if a row comes to be held or a reorg brings it back.

## Cost

A second run sends the waiting rows once more.

## Tests

`a_second_run_offers_its_higher_fee_for_rows_that_are_not_held_yet`.
It fails without the fix. The run that first showed the bug is now right, with and without its trigger.
