# A handover from before its start ended a device's watch for deadlines

## How it showed

An independent tester found it on real processes, with thresholds of 3 and 2 of 4. One site was cut off after a deadline, and its Basalt server stalled. The others seated the next set and buried its handover.
That set's deadline passed too, and the survivors signed an emergency payout. One of them came back at the cut-off site with a disk from before the seating, and rejoined there.

Then every cut healed and every server caught up. The device helped to seal a rival of its payout, a saved withdrawal was never paid, and every node halted.

## Cause

This was the fourth road to [one harm](old-disk-forgets-a-pledge.md), and all four had one cause. A device took what was news to it for what had happened since its start: first a deadline, then a payout, then a handover, and now a seating.
But a device that rejoins after a deadline may be any distance behind on both chains. So no height or epoch that it notes then says when it started.

## Fix

A device now doubts its pledges at every deadline until **the final block, or that of the buried baton, is younger than its process** (`Rejoining::open_start`). That does not depend on what it knew when it rejoined.

- Slots rise along a chain. So once a younger block is final, every block from before the start is final or has lost.
- A payout names its block. So once one for a younger block is buried, every baton from before the start is spent.

The device at first judged a block's age by its clock, and also waited for the baton to leave the set then in office. It now [has a block record a stamp](clock-behind-ends-a-doubt.md#fix), and needs neither.

The rule showed a fifth road. A device that took its start for the network's first, before a deadline, kept no watch at all. But a snapshot brings the founding mark back. Such a device now keeps the watch like any other, until [its stamp](clock-behind-ends-a-doubt.md#stamps-at-the-first-start) is final.

## Cost

A device that sees no younger block become final before a deadline votes nil there, until it has heard all the others or a later payout is buried. That now includes the founders of a network that has sealed nothing by its first deadline.
A device that lies about its Basalt height can hold up the first seal, as it can [a device that has restarted](old-disk-forgets-a-pledge.md#the-repair-for-a-server-that-lags).
Emergency payouts and ordinary restarts wait for nothing new. No format has changed.

## What stays open

The rule needs a device to see the deadline. That is the known issue of [servers that lag](old-disk-forgets-a-pledge.md#the-repair-for-a-server-that-lags).

## Tests

Both are in `testing/sim/tests/network/lost_disks.rs`. Both failed before the fix, and go on until seals resume.

- `a_handover_from_before_its_start_ends_no_doubt_although_the_device_had_not_seen_that_set_seated` plays the tester's case.
- `a_device_that_takes_its_start_for_the_first_doubts_its_pledges_at_a_deadline_before_any_seal` shows the doubt on the fifth road. Nobody has played that road as far as a rival seal.

## Checked independently

The first case was run once more on real processes, with an old disk and four devices. No rival was sealed, the payout's block became final, and no node halted. It was not run without the fix, nor with an empty disk.

The second test fails without the fix. The first had come to fail with it too, before its old disk had rejoined. One wait was too short for an epoch and a handover, and a held server let one more block through.
With its setup repaired it passes, and a rival is sealed in it if the fix is taken out. A second tester checked that change, and saw a rival sealed in it when the device raised no doubt at the second deadline.
