# Two recovery seals that seated one set stopped a bare quorum

## How it showed

An independent test of finality found it on real processes. One device assembled the recovery seal that seated the winners, and lost power before it left. The others made a second. When the first device returned and was needed for a quorum, nothing was sealed.

## Cause

It refused the second seal, whose sitting set had left office. So it never matched its peers' claims and was never ready, and only ready devices take part in a recovery.

## Fix

A later twin of the last seal takes its place. [The design](../twin-seatings.md) says why that is safe.

## Cost

None.

## Tests

`a_device_that_alone_holds_the_first_takes_the_second_completes_a_bare_quorum_and_makes_the_same_snapshots`, and the last three tests in the chain's `twin_seals.rs`.
