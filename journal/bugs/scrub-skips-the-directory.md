# Bug: the background read skipped a segment's directory

## How it showed

An independent test of the operator's tools flipped a byte in a segment's last page. The background read passed it, and the next start set the store aside.

## Cause

The read walked the trees from roots that were in memory, through a file that was already open. So it also missed a deleted segment, and never read the manifest.

## Fix

Each round reads the manifest, and opens each segment afresh by its name, as a start does. A failure counts only if no merge has replaced the segment meanwhile.

## Cost

One more page for each segment. The log, the version files and a signer's record are still checked only at a start. The log and the record are rewritten all the time, and the record and the version have two copies.

## Tests

We saw `one_round_in_the_background_finds_damage_to_what_only_a_start_reads` miss all four kinds of damage without the fix. The tester's case now passes on real processes, as does its control.
