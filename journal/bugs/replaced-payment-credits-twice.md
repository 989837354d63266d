# A payment that was replaced in a deep reorg credited its customer twice

An independent test of deposits withdrew 1 BTC to a customer's address. A deep reorg undid the payout while the market rose, and the signers paid the withdrawal again under another txid. A client that followed the guide credited 199,988,590 sat.

## Cause

The feed listed credits and no rewinds. It knew a repeat only by its outpoint, so it never said that the first payment was gone. A sender who raised the fee of an undone payment, or took it back, had the same effect.

## Fix

Each undone credit has an entry, with its customer and its amount. The guide and the example set the deposit's row to each later entry's `amount`. [The design](../undone-credits-in-the-feed.md) has the options.
A store of 0.4.0 that has seen a rewind reads its blocks again, and so gets those entries too.

## Cost

A client must take the new step. One that does not is as wrong as before, and no more.

## Tests

`the_feed_takes_an_undone_credit_back_so_a_payment_that_replaces_it_counts_once`, `a_store_of_release_0_4_0_gets_the_entries_of_its_old_rewinds` and `the_python_example_takes_an_undone_deposit_off_its_books` failed without the fix. The simulation's judge of feeds now follows the guide too.

The script that found the bug stops at the feed's second entry, which is now the undone one, so its passing shows little. A copy that waits for the second payment and follows the new steps ends with 1 BTC less one fee.
