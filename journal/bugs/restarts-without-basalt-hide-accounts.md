# Restarts during an outage of Basalt hide all accounts

An independent test of the checks of readiness stopped Basalt, and restarted three devices of five in turn. Every node then refused to show accounts, although the guide says that a node which has lost only Basalt shows them.

## Cause

A restarted device gave no word in a roll call until it had caught up, and that includes reading Basalt's tip.

## Fix

A warm device that has reached its marks gives its word if Basalt is all that it lacks. It still casts no vote and signs no transaction.

We first thought that the wait was needed, because Basalt may show a payout whose seal the device lacks. But a word speaks only of what its own device has signed and stated, and the anchor keeps all of that.
The model of restored machines already treats a kill as no step, and lets a server lag for ever. A node that has Basalt still counts no word from below its own height.

## Cost

None that we know. A machine that reboots during the outage stays cold until it ends.

## Tests

`nodes_answer_about_larkspur_after_the_devices_have_restarted_in_turn_without_basalt` was expected to fail, and passes unchanged. `devices_with_old_disks_and_no_basalt_deny_no_seal` guards the other side.
