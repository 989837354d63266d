# One device could double the fee of a joint forward

## How it showed

An earlier attack on thrift found it, and [we left it](../checks/final-fuzzing.md#why-the-joint-forward-stays). A review then noticed that its test passed by asserting the doubled fee.

## Cause

Devices knew a costly script by its relative lock time, which a joint forward lacks. The policy must allow for the script, so any device could ask for that fee.

## Fix

A device works out what the forward needs by the cheapest spend path that the online signers of the deposits' set have. A fee over 1/16 above that, out of a higher limit, counts as a costly script, which five devices must ask for.
We had feared five voices at each of the two sets. Both halves spend one connector, so they are counted together. No terms had to change.

## Cost

If signers are online and yet stall every session, a halted vault gets such a payment back only after five devices have tried. `a_halted_vault_still_gets_back_a_large_payment_that_needs_the_script` passes unchanged.
Four hostile devices and one honest one are still five, as for any forward.

## Tests

`one_device_gets_a_joint_forward_signed_only_at_the_fair_fee` replaces the test that asserted the bug, and fails without the fix.
