# A redeposit had a customer credited twice

In an independent test of the clients, a deep reorg undid the forward of a saved deposit, and the market then stayed above its address's limit for a week. `wallet redeposit --scan` moved the payment.
The feed got a second `saved` entry, and the example exchange credited 5,977,401 sat for one payment of 3,000,000.

## Cause

A scan finds every unspent payment, and the wallet never asked whether one had been credited.

## Fix

The command looks up each payment that only the scan has found, and leaves one that is credited. It sends nothing if the node cannot say.
We did not use the account's list, since a scan goes on without that. Nor did we send the payment to the account's own address, since a client without customers' numbers would still count a new txid.

## An undone redeposit

An independent attack then undid a redeposit that was saved. The payment was `not_forwarded` again, and the next `redeposit` moved it under another txid.
The wallet now rebuilds the reclaim that would have made each of that customer's smaller credited deposits, and leaves the payment if a txid matches. So a redeposit now needs the account's list, and derives those deposits' addresses.
`a_redeposit_leaves_a_payment_whose_earlier_redeposit_is_credited` fails without that, and the attack's script passes.

## Cost

One call for each such transaction. The payment stays until it is forwarded again or reclaimed.

## Test

`a_redeposit_leaves_a_payment_that_is_credited_already` fails without the fix. The script that showed the bug on real processes now passes.

The search for undone redeposits builds a reclaim for each pair of a late payment and a smaller credited deposit of its customer. In an independent attack, 300 by 1,000 took 16 s. We left that.
