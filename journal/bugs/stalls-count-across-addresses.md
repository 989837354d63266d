# Stalls at one address had the script asked for at another

## How it showed

[An independent attack](../checks/attacking-old-payouts-and-flowing-sweeps.md) found it by reading. It made an honest coordinator the fifth device that four hostile ones need, to charge a large deposit for the script.

## Cause

A coordinator had one timer of 30 s for all addresses. While one address's sessions kept failing, a single stall at another went straight to the script.

## Fix

Each set has its own timer.

## Cost

If every session stalls at several addresses, each waits its own 30 s.

## What is left

Hostile signers who stall every session of one address for 30 s still get the script. To the coordinator they look like signers that have hung, and the script is the only way past those. The band and the deposit's limit bound the charge.

`a_minute_of_stalls_at_its_own_address_does_not_make_a_large_payment_pay_for_the_script` shows it, and is expected to fail. The forward pays 218,280 sat after the stalls, and 54,468 without them.

We built the strict cure, by which an honest coordinator never charges more than an address states for the script. The marked test passed, and three others failed.
In `where_only_the_script_can_be_signed_a_large_payment_waits_that_long_and_holds_up_no_other` the payment was not forwarded, and a halted vault did not get one back. Hung signers alone cause that, which is worse than a thousandth of the deposit, so we took it out.
A longer patience would only make the attackers stall for longer.

## Test

`stalls_at_one_address_use_up_no_patience_at_another` fails without the fix. Our first version passed either way, because its sweeps succeeded, and a pass with nothing to do ends the timer.
