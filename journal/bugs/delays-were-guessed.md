# The status named the wrong cause, or none

## How it showed

An independent test of payouts found three cases.

- With a device and a member down, the wait between two steps of gathering was `awaiting_signatures` at every device.
- With the daily limit for sweeps used up, a withdrawal waited 14 blocks as `awaiting_coins`, and `sweep_delay` stayed null.
- In two stops of 20 and 28 blocks, with every signer up, no alarm was raised.

## Cause

The status planned by the key path, and took from the device's own plan only the two causes about money. It named the limit only if that bought no fee output at all, and each block restores enough for a tiny one. Alarms existed only for causes that we had thought of.

## Fix

A device shows what [the bidder](../one-bidder.md) returns for the spend path that it would use. The builder names the limit whenever that cannot fund what the withdrawal needs, and `sweep_delay` whenever it cannot fund the address's coins.

`payment_late` is raised, whatever the cause, once a saved withdrawal has waited six Basalt blocks and no quorum is known to be missing. A queue of over six full payouts raises it too. Only a device can tell that a quorum is missing, so other nodes raise it then as well.

**Cost.** None in fees.

## Tests

`a_device_names_the_wait_between_steps_of_gathering_by_the_spend_path_that_is_left`, `the_limit_for_sweeps_is_named_for_as_long_as_it_cannot_fund_what_a_withdrawal_needs`, and for the alarm `an_alarm_says_that_an_overdue_withdrawal_keeps_the_baton_from_the_set_in_office`
