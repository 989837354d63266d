# A failed read of a snapshot was taken for its absence

## How it showed

A review of the code found it. Nobody saw it happen.

## Cause

The store's shelf answered a failed read as it does a missing file, and logged nothing. Before each new snapshot a node deletes the chunks that no kept manifest names. So one failed read of a manifest would have deleted a whole snapshot, perhaps the only one that can be proved.

## Fix

A failed read is logged. If a manifest is on the shelf and cannot be read, nothing is deleted that time. The store does not stop, as it does for any other failure, since no rule reads a snapshot and peers have it too.

## Test

`a_snapshot_keeps_its_chunks_while_its_manifest_cannot_be_read` in `testing/sim/tests/network/snapshots.rs`.
