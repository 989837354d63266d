# A member whose key came back from a standby vouched from old tips

## How it showed

[An independent reading](../checks/attack-the-vouch.md#suspected-and-not-mended) suspected it, and the simulation showed it. A member stopped, its key ran on another machine, and it started again within the hour for which its anchor is good. It was in no doubt, although it lacked all that the standby had attested.

## Cause

Devices noticed only two processes that ran side by side.

## Fix, in part

A device remembers the last eight network identities that have held each member's key. If a new run comes from one that another has followed, it tells that member, as it does for a copy. Five such devices put the member in doubt. Members of release 0.4.0 obey that message too.

We did not make every restart begin a doubt. That is sound, but a power cut at the devices would then need operators whenever a third of the weight had lately restarted. Nor does any change of identity count, since that is no sign of an old anchor.

## Cost

The member vouches for nothing until a younger block is final, as after a reboot.

## What stays open

The move goes unseen if both machines have one network identity, if the first takes a new one at each start, or if too few devices have run throughout. A key that runs twice on the two sides of a split cannot be seen at all.

## Tests

`a_member_whose_key_comes_back_from_another_machine_is_in_doubt_and_one_that_restarts_is_not` fails without the fix. `so_is_one_that_comes_back_while_the_devices_restart` is expected to fail.
