# Devices that restarted during a halt kept the recovery's figures from every operator

## How it showed

An independent tester found it on real processes. A deep reorg undid a credit while some devices had prevoted for the next seal, and eight devices then restarted with their own disks.
All 15 were up, but `larkspur recover` said `not_ready` at every node, without end. No operator could learn the deficit or the address for a top-up, so the recovery could not begin.

## Cause

A device that has started gives no word in a roll call until the rounds that it may have voted in have ended. A halted device ends no round until its operator has acted.
The operator's figures need a roll call that shows the node to be [abreast of the devices](recovery-from-a-node-that-is-behind.md), so each waited for the other.

## Fix

To be abreast is to have the devices' seals and their height on Basalt, whatever their locks. A device that has rejoined holds every seal, and may only lack a lock.
So during a recovery it gives a word that shows who is abreast and counts for no other answer, like that of a device which may have lost a settlement.

## Cost

None. No format changed.

## Tests

`devices_that_restart_during_the_alarm_keep_the_figures_from_no_operator`, in `testing/sim/tests/network/recovery.rs`, failed before the fix. It also checks that no node has a lease meanwhile, and that the recovery ends.

## Checked independently

The first case now passes on real processes with 15 devices, and so does one in which three of the eight come back with empty disks. Both runs ended once an operator had the deficit.
By reading, the new word counts in no roll call that an answer or a lease rests on, and says the same about seals and Basalt as an ordinary one. No fault was found.
