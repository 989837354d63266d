# A node that joined by snapshot forgot a waiting override

## How it showed

An independent test of the known risks showed it on real processes. An operator gave the override to a device with an empty disk. The device then joined, the order was gone, and the network stayed stopped.

## Cause

The order lived in the replica, which starts over after a join, as after any restart.

## Fix

It is kept in the anchor while it waits, and is checked afresh at each start. It leaves the anchor before anything is signed on its strength. A waiting confirmation is not kept, since the disk may be another after a restart.

## Cost

A restart no longer withdraws an override. A new override replaces it, and a reboot drops it.

## Tests

`an_override_that_waits_outlasts_a_restart_but_neither_a_reboot_nor_its_own_effect`.
