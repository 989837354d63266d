# A reorg of one block froze every node

## How it showed

An independent test of deposits found it on real processes. A Basalt block held 3,000 transactions with four small payments each, which anyone can send. When a reorg replaced that block, each node used about 20 s of CPU, and answered nothing meanwhile.

## Cause

To read one transaction's rows, a node read four, and if all four belonged to it, the next 16,384 of the table. A reorg does that for each transaction of the replaced block. `GET /deposits/{txid}` made the same read, and one reclaim cost 4,096 rows.

## Fix

All three reads go by the txid's prefix, and stop at its end. A reorg no longer reads the arrivals, which it did not use. The other scans in `cosign/src/deposits` read one row, or a page that they use.

The books read up to 65,535 rows of payouts for each payout that they connect. We left that, since the table has no rows beyond the newest payout but those that a reorg has undone.

## Cost

None.

## Tests

`a_reorg_and_a_lookup_read_few_more_rows_than_their_transactions_have`, in `crates/cosign/tests/custody/deposit_answers.rs`, counts the rows that are read. Without the fix, its twenty lookups read 32,929, and it fails. The first case now passes on real processes.
