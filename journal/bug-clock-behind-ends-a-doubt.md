# A device whose clock was behind took old payouts for new ones

## How it showed

We suspected it from reading [an earlier repair](bug-old-disk-forgets-a-pledge.md#two-more-roads-and-their-repairs), and then showed it in the simulation, with thresholds of 3 and 2 of 4. A device came back with an old disk, a Basalt server that lagged and a clock that was behind.
It read a payout from before its start, which ended its doubt. It then helped to seal a rival of a later payout that it had signed, although its clock had been put right.

Devices with old disks also [denied a seal](bug-old-disks-miss-a-late-payout.md) whose payout they could see, if their clocks had been behind when they rejoined.

## Cause

A device took the time of its start, and of its rejoining, from its wall clock, and never corrected them forwards.

## Fix

It now measures the time since those moments on the steady clock. When the wall clock jumps ahead, they move with it. When it jumps back they stay, unless they would be in the future.
A doubt comes back if the payout that ended it no longer looks young. A payout that was passed over as young is checked then too.

## Cost

A clock that wrongly jumps ahead now costs what a start with that clock does. After a deadline, the device may vote nil until the chain reaches the supposed time of its start, or until the clock is put back and a later payout is buried.
A new disk does not count in roll calls meanwhile. No format has changed.

## What stays open

The clock stays behind. Such a device refuses the newest blocks, so it cannot vote while the chain grows. But if the producers pause for as long as it is behind, it catches up, and helps to seal the rival.
If the clocks of the devices in its reach are behind too, they all see just what they would if the payout had been signed after the start, and must go on. No rule can close that.

If only its own clock is behind, the others could tell it their time. We have not built that. It needs a new peer protocol, and devices that lie about the time could then keep a new disk silent for good in an emergency.

## Tests

All are in `testing/sim/tests/network/lost_disks.rs`.

- `nor_does_it_if_the_clock_was_behind_at_that_start`, the test after it, and `nor_if_their_clocks_were_behind_that_seals_block_when_they_rejoined` failed before the fix. All three go on until seals resume.
- `devices_whose_clocks_stay_behind_seal_no_rival_while_the_producers_pause` is expected to fail.

## Checked independently

The three tests fail without the fix, and the second also if the doubt does not come back.

The open case needs only one clock that is behind. An independent tester showed that in the simulation and on real processes, with four devices and a clock that was 32 s behind. A rival was sealed, Basalt mined the payout, and the devices halted.
