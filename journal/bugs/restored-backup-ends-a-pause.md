# A restored backup, or a wrong clock, ended a pause

## How it showed

Two independent tests, of the store and of the seals, found it on real processes. Two of five devices were paused, and held back a withdrawal of 90 BTC. One had its data directory restored from a backup that was older than its last reboot.
It came back with no pause and no alarm, and the withdrawal was saved and paid. An independent review showed the same in the simulation with a clock that jumped three days ahead for ten seconds.

## Cause

The pause was one field of the record, and shared the record's fate. But the record must be distrusted when in doubt, and a pause must be believed. It was lost in each of these cases.

- The anchor had another identity than the disk, and was erased.
- A store of 0.1.0 was restored, which blanked the record.
- The record's key was taken out of `keys.signing`, or a key was added and the disk was empty.
- The anchor had expired.
- The signer was cold, or a member, so that its anchor was kept empty.

An old disk could also bring back a pause that had been lifted. And the pause was timed by the raw wall clock, which had the same type as the time that the node believes.

## Fix

Each pause has a random id, and the record lists the last 32 that have ended. A start merges the two copies, whether or not either counts otherwise, and writes the result to the disk before it touches the anchor.
An anchor that cannot vouch is cut down to its pauses instead of being erased, and `keygen` does not clear it away.

The signer is told a `BelievedTime`, with the time that both the wall clock and the chain bear out, the time that either shows, and the steady clock. A pause is dated by the second and expires by the first.
The process that saw the order goes by its steady clock alone, and moves the date on if the clock proves to have been behind. The record also counts down three days of running, which ends a pause that was ordered on a clock far ahead.

Approvals lapsed by the raw wall clock too, so one that was given on a clock ahead never did. Either clock now ends them.

## What we rejected

- **The later `paused_until` of the two copies.** It needs no new format, but brings back a pause that was lifted.
- **The copy with more writes.** A replaced machine starts counting again, so an old backup would overrule a new pause.
- **Ordering the orders by their time.** One order on a clock that is years ahead would outrank all later ones on other disks.
- **Capping the date at three days from now.** A boot with a clock that is behind would then cut a pause short for good.
- **The time by which blocks are accepted.** It believes the wall clock at a start, so a restart on a wrong clock would still end a pause.

## Cost

The record is at version 2, and version 1 is read. A paused signer writes it once an hour. A pause can outlast its three days while the chain's time lags, by at most three days of running.
It can still end early if it is ordered while both the clock and the node's whole chain are days behind, and the process is restarted before either is put right.

## Tests

`crates/signer/tests/signer/pause.rs` has one for each way of losing it, and for version 1. `an_anchor_that_has_expired_or_lacks_a_new_key_still_holds_its_pause` uses the real files.
`a_pause_outlasts_a_wrong_clock_before_or_after_the_order_with_or_without_a_restart` is in the simulation.

`a_pause_that_is_not_renewed_ends_by_itself` used to date its order three days back by a false wall clock, which no longer shortens a pause. It now lets the three days pass, and asserts what it did before.

With the fix taken out, the tests of the fault failed. The run that first showed it now passes on real processes.
