# A node reported a settlement that a reorg had kept from the devices

## How it showed

In a simulated emergency with eight devices, only a follower's Basalt server saw the block that buried a payout. A reorg then brought every server to one height. The follower called the payout's withdrawals saved,
and a device that was asked afterwards did not.

## Cause

A [roll call](bug-final-at-one-node-only.md) took the devices' Basalt height as proof that they had settled whatever the node had. But a settlement outlasts the reorg that undoes its payout, and a node can also
[settle on its own server's stale blocks](bug-40-deep-reorg-in-an-emergency.md#evidence-of-the-burial). Equal heights then show nothing.

## Fix

If the node's sealed block is above its newest seal, a device's word counts only if it reaches that block too. An answer from a settlement that came during the call waits for a second roll call.

## Cost

Such a node says `not_ready` until eight devices have settled the block, on evidence or by a new payout. No format has changed.

## What is still open

In an emergency a node need only reach five of the eight words, so that one locked survivor does not silence everyone. Suppose that eight devices have settled a block, a deep reorg undoes that, and five other devices return without the stale blocks.
A node that also lacks them, and hears those five and three more, denies the settlement. A client that sends `Larkspur-Seen` is safe. The expected failure is `nor_does_one_deny_an_undone_settlement_when_five_devices_return_without_it`.

Asking for all eight words should close this, and costs less now that [a payout ends the survivors' locks](bug-locked-survivors-silence-the-emergency.md). One locked device would still silence every node while no payout can be made. We have not built it.

## Tests

`a_node_does_not_report_a_settlement_that_a_reorg_has_kept_from_the_devices`, in `sim/tests/network/emergency_answers.rs`, failed before the fix. The second roll call for a settlement shares its code with the one for a Basalt block, and has no test of its own.

## Checked independently

A reading found nothing beyond the open case, and both tests were run again. The driver publishes the settled height before it releases any answer of the same step, and a node applies its own bound to the words that a peer relays.
A word's height may be that of the device's lock, so a device that is only locked on the settled block counts too. Its word is just as high in the next roll call, for as long as it holds the lock.
