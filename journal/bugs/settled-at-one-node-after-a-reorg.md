# A node reported a settlement that a reorg had kept from the devices

## How it showed

In a simulated emergency with eight devices, only a follower's Basalt server saw the block that buried a payout. A reorg then brought every server to one height. The follower called the payout's withdrawals saved,
and a device that was asked afterwards did not.

## Cause

A [roll call](final-at-one-node-only.md) took the devices' Basalt height as proof that they had settled whatever the node had. But a settlement outlasts the reorg that undoes its payout, and a node can also
[settle on its own server's stale blocks](40-deep-reorg-in-an-emergency.md#evidence-of-the-burial). Equal heights then show nothing.

## Fix

If the node's sealed block is above its newest seal, a device's word counts only if it reaches that block too. An answer from a settlement that came during the call waits for a second roll call.

## Cost

Such a node says `not_ready` until eight devices have settled the block, on evidence or by a new payout. No format has changed.

## The other direction

The first fix left a case open, which an expected failure showed. Eight devices settle a block, a deep reorg undoes that, and five other devices return without the stale blocks. A node that also lacked them, and heard those five and three more, denied the settlement.

A word had one height, which was that of the device's lock or else of its final block. In an emergency a node had to reach only five of the eight, so that [one locked survivor](locked-survivors-silence-the-emergency.md) would not silence everyone.
That is enough for a lock, since 11 devices hold the lock of any seal. It is not enough for a settlement, which two roll calls may have in common at one device only.

A word now states both heights. It counts only if its final block lies between what the node had settled when the roll call began and what is final at the node when it ends. That is the rule for Basalt's height too. Only locks and seal numbers keep the count of five.
A device that is merely locked on a settled block no longer vouches for it. A device that claims too high a block is left out, so it does no more than by keeping silent.

Two more changes keep that rule sound and live.

- A device syncs its disk when it settles a block. A crash in the next second used to take the settlement back, although its word had left.
- If just eight devices survive, and a reorg leaves a settlement with one of them, no node answers. Nobody can tell that from the case above. So a device whose settlement the mined baton does not cover proposes a payout, even one that pays nobody.

Nodes are then silent until that payout is buried, or until they have evidence of the first burial. The reserve pays for the payout. A word is eight bytes longer, within version 3 of the peer protocol.

One limit remained. The one device that two roll calls share can take back its settlement, if it lies, or if it loses its disk and its Basalt server has no stale blocks. The other seven devices must never have had it. Basalt's height has [the same limit](final-at-one-node-only.md#what-is-still-open).

## Tests

`a_node_does_not_report_a_settlement_that_a_reorg_has_kept_from_the_devices`, in `sim/tests/network/emergency_answers.rs`, failed before the fix. The second roll call for a settlement shares its code with the one for a Basalt block, and has no test of its own.

`nor_does_one_deny_an_undone_settlement_when_five_devices_return_without_it` and `a_device_that_crashes_just_after_a_settlement_still_has_it`, in the same file, failed before the second fix. So did
`a_settlement_that_basalt_no_longer_shows_is_made_again_although_nobody_withdraws` in `cosign/tests/custody/emergency.rs`.

## Checked independently

This check was of the first fix. A reading found nothing beyond the case that was then open, and both tests were run again. The driver publishes the settled height before it releases any answer of the same step, and a node applies its own bound to the words that a peer relays.

The second fix was checked on real processes, with 15 devices and a Basalt server that had no stale blocks. Five devices returned after the reorg, and reached three of the eight. The old programs denied the settlement.
The new ones said `not_ready` until a new payout was buried, and the withdrawal was paid once. The test that was expected to fail has lost only that mark, so it is as strict as before.

Two other cases still denied it, in two runs of two each, and neither did without the reorg. One is the limit above: seven devices returned and reached one of the eight, which had been wiped. With its own disk there was no denial.
The other needs no lost disk. With thresholds of 3 and 2 of 4, the two devices that return can hold a roll call by themselves. In both cases the denial ended when the cut healed, and the withdrawal was paid once.
The first has since been [fixed](wiped-device-takes-back-a-settlement.md), and the second is a known issue.
