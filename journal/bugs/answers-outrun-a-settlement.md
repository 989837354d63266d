# Devices denied an undone settlement although its holders were in reach

## How it showed

The independent tester who found [the missing witnesses](settlements-without-witnesses.md) suspected it, and the simulation bore that out. Devices that had missed a settlement came back after a deep reorg, with every node in reach.
With thresholds of 3 and 2 of 4, the two were ready to sign before they had the settlement. With 15 devices, seven of them and one with an old disk called a saved withdrawal unsaved.

## Cause

A node counted as caught up once it had its peers' blocks and seals, whatever they said was final. A peer shows its settlement every three seconds, and must do so at least twice before the burial is checked.
A node whose server had no stale blocks never settled the block, and went on as if it had not been shown the payout. Roll calls leave out a device that claims a higher final block, so the holders were not heard.

## Fix

There are two rules, one for a claim and one for a signed payout.

- In an emergency, a node that has just caught up is not ready while a peer says that a higher block is final with no later seal. The claim is unproved, so this lasts at most 15 s, and takes readiness from no node that has it.
  In that time the node settles the block, or without stale blocks builds on it.
- A device may be shown a signed settlement by another device which says that this block is final. Its word then counts for no answer until a block that high is final, like [a wiped device's](wiped-device-takes-back-a-settlement.md).
  It goes on signing, and makes a payout that pays nobody if it must.

Nothing becomes final on a device's word. Every emergency payout in the mempool is signed, so a liar could renew the second wait for ever. Each device is therefore believed once after each start of the one that waits.

## Cost

In an emergency, anyone can delay a node by 15 s each time that it has caught up. A hostile device can silence the nodes once after each start of the others, for about 70 minutes or for as long as Basalt mines no payout. Payments go on meanwhile.
No format has changed.

## What stays open

A holder whose settlement has not come within those 15 s counts as out of reach, which is [a known issue](wiped-device-takes-back-a-settlement.md#what-stays-open). So does one that a ready device has only just met again, for the three seconds until it shows the payout.
A device that misses a second undone settlement without a restart does not wait again for the same holders, and needs the stale blocks.

## Tests

All are in `testing/sim/tests/network/emergency_answers.rs`. These failed before the fix:

- `two_devices_of_four_that_return_are_not_ready_before_they_have_the_settlement_of_those_in_reach`
- `nor_do_they_deny_it_if_their_servers_have_no_stale_blocks`
- `nor_do_seven_that_return_and_one_with_an_old_disk_while_the_others_are_in_reach`

`a_device_with_payouts_that_it_kept_back_silences_the_others_only_once_although_nobody_withdraws` shows the cost, and that it ends.

## Checked independently

Both waits were read, and no fault was found. On real processes, two devices of four returned after the reorg while no server would bear out the burial. No node denied the withdrawal, and all answered again.
Two attacks in the simulation failed, and stay as tests. In `nor_does_it_silence_them_for_good_by_showing_one_to_only_one_of_the_last_eight`, liars show a payout to a single device, and the nodes answer again.
In `a_claim_that_is_never_proved_holds_up_a_restarted_device_only_once`, a stranger keeps up its claim, and the device becomes ready and stays so.
