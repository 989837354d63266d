# In an emergency, a wiped device was ready while its disk still counted as lost

## How it showed

Five of the simulation's seeds failed at e42aa271: 1002766, 1003526, 1003786, 1003886 and 1003906. Each wipes devices near a deadline, and waits until they are ready before it wipes more. In the three that we read,
three of the four disks ended up counting as new, so the devices waited for their operators. Nothing was paid or answered wrongly.

## Cause

A wiped device must wait for the rounds that it may have voted in before its disk [counts as kept](02-empty-disks.md#after-a-deadline). Its status said `catching_up` meanwhile, but only before a deadline. After one it said `ready`, which misled whoever was waiting to wipe the next.

## Fix

The exception is gone.

## Cost

In an emergency a wiped device serves no client until that round has ended. That takes about five seconds, or its operator's word if too few others can be heard or they have stopped in different rounds.

## Tests

`nor_is_it_ready_while_its_disk_counts_as_lost`, in `testing/sim/tests/network/lost_disks.rs`. The five seeds pass as they stand.

Two older tests staged their case by waiting until such a device was ready, which is the fault itself. They now wait until it has rejoined.

## Checked independently

The new test fails without the fix. The change had made one of the older tests unable to fail, since a node that is not ready gives no answer at all. That test now asserts that the device's roll call fails, and it fails when its rule is disabled. The other is as strict as before.
The new state keeps nobody from paying or vouching, and ends when the device hears the others.

One case is left. With only eight devices alive, a wiped one cannot take on the pledges of eight others. It is ready and signs payouts, as the emergency needs, but its disk still counts as lost. The runbook says to wipe no device during an emergency.

By reading, that gives no wrong answer. The device's word in a roll call rests on its seals, its locks and Basalt, which it has by then, and no pledge is part of it. Pledges only forbid votes, and it votes nil.
Emergency payouts need none either, since rival ones spend the same baton. So the cost is time alone: if four of the eight are wiped in turn, the fourth waits for its operator.
