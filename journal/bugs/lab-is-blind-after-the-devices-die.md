# The lab was blind for eight seconds after the devices had died

## How it showed

The lab's Larkspur reorg had often failed while every device was down. [Two causes were mended](../building-the-vouch.md), and a third was suspected. An independent review of the tests played five such reorgs with five devices.

None failed, which had hidden the fault. The three that were aimed at the first seconds of an outage came only after the devices were back. One that was due at height 30 replaced blocks 47 to 54.

## Cause

A status waits up to 3 s for a roll call, and a node goes on trying for about 8 s after the devices have gone. The lab waits 1.5 s for any answer. So it got no status in that time, and knew no height.

The event clock goes by that height. So every event of those 8 s fired late and at once, and not only the reorg. An outage that a file gave 90 s of chain time lasted about 800, and its clients sent nothing meanwhile.

A network that began under older rules had a second fault. The branch needs the rules of each block, which the lab took from the list of amendments. No node gives that while the devices are down, so all twelve attempts failed.

## Fix

After 400 ms without any status, the lab reads a producer's newest blocks with `even_if_behind`, which waits for no device. That moves the event clock, and gives a reorg its starting point.

We could have waited 4 s for each status instead. The clock would then have moved only every 3 s, which is ten blocks.

A branch now starts from the rules of the block that it forks from, and uses the amendments only if it can have them.

| Reorg, due at height | Blocks that it replaced before | And now |
|---|---|---|
| 30, eight deep, as the devices are killed | 47 to 54, after their return | 24 to 31 |
| 92, three deep, two blocks after that | 118 to 120, after their return | 92 to 94 |
| 240, eight deep, as they are paused | 259 to 266, after their return | 234 to 241 |

## Cost

Short outages of most devices now last as long as their files say, so the figures of such scenarios do not compare with earlier ones. A branch that would cross into new rules while the devices are down still fails.

## Test

`a_reorg_succeeds_while_every_device_is_down_even_under_rules_that_could_be_amended` runs on real processes. It asserts no timing, so it guards only the second fault.
