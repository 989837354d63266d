# Followers raised no alarm while both layers waited for their operators

## How it showed

An independent test with pools like Bitcoin's found it. The largest pools rebooted with the devices, all payments stopped, and followers showed no alarm.

## Cause

A follower explains a delay only after a roll call, and cold devices give no word.

## Fix

A node that is no device raises `devices_silent` once a withdrawal has missed Basalt blocks, seals have stopped and no roll call succeeds. It says how many devices it knows to be cold.

We did not try to go on without operators. With over a third of the weight in doubt, [the model](../members-vouch.md#how-much-weight-and-how-many-liars) finds a vouch that is false.

## Cost

None.

## Tests

`after_such_a_power_cut_a_node_that_is_no_device_says_why_a_withdrawal_waits`, on real processes.
