# A restart forgot that the operator had accepted a loss

## How it showed

The runbook told operators to accept again, and a review of known limits counted that as a bug. Members are anonymous, so nobody could tell one that its restart was holding up the recovery.

## Cause

The acceptance lived only in memory.

## Fix

It is stored with the digest of the undone credit, and counts only for a recovery from that credit.

While writing the test of an old disk we found a sibling by reading. A node that slept through the end of one recovery and woke in the next took the two for one, and kept its acceptance. It now drops that once the first rewind is sealed.

We did not add a standing setting that accepts small losses. It takes both layers' operators to resume, and a miner could repeat such a theft for as long as nobody looked.

## Cost

The store has one more table. A restart no longer takes an acceptance back, but `--accept 0sat` does. A backup from the same recovery brings back the figure that it holds.
The operator must accept again after a wipe, or if a seal brought another undone credit while the node was down.

## Tests

Both are in `crates/cosign/tests/custody/accepting.rs`. The first fails without the fix. The second guards it, and failed when a stored acceptance counted for any recovery. The sibling has [its own test](../checks/seeing-tests-fail.md#what-did-not).

## Undone

The backup that we had listed as a cost [let a signer sign against its operator's will](backup-revives-an-acceptance.md). That is worse than a delay, so an acceptance is again kept only in memory. The fix for the sibling stays.
`an_acceptance_outlasts_a_restart` is expected to fail.

## Fixed in the anchor

An independent test of the known risks showed the cost on real processes: one pool's restart kept a whole network halted. The acceptance now lives in the anchor alone, in front of the record, with the digest of the undone credit. No backup can bring an anchor back, so the reason for undoing the first fix is gone.

A reboot still forgets it, and must, since nothing that outlasts a reboot can be told from an old copy. Release 0.4.0 cannot read such an anchor, so a signer that goes back to it during a recovery starts cold. A loss of zero that has been accepted can no longer be taken back by a restart, but a pause has the same effect.

`an_acceptance_outlasts_a_restart_and_no_old_disk_brings_back_one_that_was_taken_back` takes the place of the expected failure. It is in the simulation, because custody's bench has no anchors.
