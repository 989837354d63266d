# Without Basalt, the wallet made no request

An independent test of the wallet stopped Basalt. Nodes still took requests, but `withdraw` and `transfer` sent none. Those of 0.2.0 did.

## Cause

The wallet now reads the account's unsaved requests before it signs, and that list needed both chains.

## Fix

With `unsaved=true` the list needs only Larkspur, like the account. Skipping the read instead would have let a payment take the money of one that is held up.

## Cost

Without Basalt, any estimate in that list rests on what the node last read.

## Test

`the_wallet_makes_a_request_at_a_node_that_has_lost_basalt`. It fails without the fix.
