# Vetoed rounds followed each other with no rest

## How it showed

We saw it while [building the anchor](../anchor.md): 14,800 rounds in 100 simulated seconds, while five devices voted nil. A pause of five devices does the same for up to three days. Each vote syncs the record, and each round writes a line to the log.

## Cause

A device left a round as soon as five had precommitted nil, and cold or paused devices do that at once.

## Fix

After the first 16 rounds of a seal, a device rests before it leaves a vetoed round. The rest grows by 10 ms a round, up to a second. It still joins a later round at once if five others are there. Leaving a round later is always safe.

The rest grows slowly, because a quorum that returns may have to run through [64 rounds that were given up](reboots-stop-seals-for-good.md).

## Cost

The first seal after a long pause comes up to a second later. Running through the first 64 rounds takes about 12 s longer, and each later round that was given up takes up to a second.

## Tests

`devices_rest_between_the_rounds_that_paused_ones_veto`, in the simulation.

Its first form paused two of five devices, and passed with the rest turned off. The other three prevoted for the block, so each round waited for the timeout on split prevotes, and never spun. It now pauses four.
Without the rest it then counts 2,193 rounds in 20 s, where it allows 20.
