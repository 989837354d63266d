# Bug: later devices never stepped in for forwards while blocks were quick

## How it showed

An independent test of the core made the four devices that go first hostile, and mined a Basalt block every 4 s. After 32 blocks, 24 of 25 large deposits still waited.

## Cause

A block made an idle backup look at once, and then rest for 3 s for each device before it. But forwards are left out until that block's deposits have had time to be announced. So the look found nothing, and the next block came before the second one.

## Fix

A backup's first look after a block waits until the deposits have been announced. If blocks come faster than even that, it looks at once as before, so that it still steps in for sweeps.

Letting backups see forwards at once would not have helped, since a coordinator checks every deposit again after each block.

## Cost

A backup can step in for sweeps that much later, which is about 20 s at real speed.

## Test

`the_fifth_device_steps_in_for_a_forward_although_blocks_come_faster_than_its_turn` failed without the fix.
