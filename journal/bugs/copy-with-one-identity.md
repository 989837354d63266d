# A device's key ran twice, with both copies warm and no alarm

## How it showed

An independent test of the seals followed "Replace a machine", which copies the identity key too, and left the old node up. The copy had no peers. After the first machine had stalled for 13 s, the copy took its connections and became warm.
As other devices restarted, each linked to one of the two. Both passed `/readyz`, and no node raised an alarm.

## Cause

Both guards needed two connections. A peer raised the alarm when it heard two runs side by side, and the copy stayed cold when the first process answered it. But a node allows one connection for each identity, and never dials its own.

## Fix

The network reports a second connection that proves a known peer's identity and is refused. The replica counts those as a second process, so the alarm comes once they have gone on for a lease beside a run that still speaks. A dead connection that lingers is silent, and raises none.

A device gives no testimony to a key for two seconds after such a connection, or for 30 s after it last saw the key run twice. In that second case it answers `RunsTwice`. A cold device that five devices tell so stays cold, says why, and refuses `confirm-disk`.

## What we rejected

- **Having the copy dial its own listed address.** libp2p refuses a connection to its own identity, and the other operators may already list the new address.
- **Staying cold on one device's word.** One liar could then keep every rebooted device out.

## Cost

A copy becomes warm 30 s after the first process has stopped, and not at once. A rebooted device whose old connections linger waits two seconds longer. `RunsTwice` is a new kind of message, and the frames between a node and its signer are at version 2.

A first process that is silent for over 30 s, or from before the copy starts, looks like one that has stopped. The copy then becomes warm. If the first wakes, the alarm is raised, but both are warm, and the device counts as a liar.

## Tests

`a_copy_whose_connections_are_refused_is_noticed_and_gets_no_testimony_when_the_first_process_stalls` and `a_device_that_dials_while_its_dead_connection_lingers_is_no_copy` are in the replica,
and `it_stays_cold_while_five_devices_say_that_its_key_runs_twice` in the signer. `a_copy_that_has_the_devices_identity_too_raises_the_alarm` runs real processes.
With the fix taken out, the first and the third failed. The run that first showed it now passes.

## What the independent attack found

- **Our fix accused honest devices.** If an address was still listed under an old identity, every device kept dialling it, and the node there took each dial for a second connection. It raised the alarm against all of them, and was no witness for any.
  A dialler now gives up as soon as the wrong identity answers, before the listener has a connection. The test is `a_second_process_with_a_peers_identity_is_reported_and_a_dial_for_another_identity_is_not`.
- **A stall within eight seconds of the copy's start still made it warm,** since only the alarm was remembered for 30 s. One second side by side is now enough for that. The test is `a_copy_gets_no_testimony_although_the_first_process_stalls_before_the_alarm`.

Both tests failed with their fixes taken out, and both of the attack's runs now pass.
