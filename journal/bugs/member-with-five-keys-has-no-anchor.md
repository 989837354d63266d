# A member with five keys was in doubt after every restart

## How it showed

An independent review found it. Such a signer had no anchor and did not log that, and the devices said that it had rebooted or upgraded.

## Cause

The limit of four keys dates from when only devices had anchors. So did the warning, which skipped nodes with a rig.

## Fix

The limit is 32 keys, which is more than the committee has seats. Every signer without an anchor logs that, and the devices' status names that cause.

One file for all keys would need no limit. But it could not show that one of the keys had meanwhile signed in another process.

## Cost

Each key takes 324 kB of the machine's memory. A signer with over 32 keys is still in doubt after each start.

## Tests

`a_producer_with_a_key_for_every_seat_keeps_its_anchor_through_a_restart`.
