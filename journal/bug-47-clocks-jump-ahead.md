# Bug 47: the chain stopped after clocks jumped ahead and back

## How it showed

In the simulation, the clocks of all producers were an hour ahead for ten seconds. Two minutes after they were put right, nothing was being sealed. The same happened when the devices' clocks jumped as well.

## Cause

Slots rise along a chain, so no ticket of the present can follow a block from the future. Producers stayed on the blocks that they had accepted while their clocks were wrong. If the devices' clocks were wrong too, those blocks were sealed, and nobody could leave them.

## Fix

A node whose clock is put back now parks the unsealed blocks that are over 10 s ahead of it, and mines on what is left.

A seal cannot be undone, so that case has to be prevented. A node now compares its wall clock with its steady clock (`replica/src/clock.rs`). It believes a jump ahead of up to 10 s at once, and catches up with the rest at
double speed. It mines by the time that it believes, and parks later blocks, so it neither attests, votes for nor pays from them. The sealed chain can therefore get ahead by no more than 10 s and the time for which the clocks were wrong, and
that is all that it then waits. A node also believes whatever time has been sealed, so one whose slow clock was corrected follows the others' seals at once, and their tip soon after.

**One case is still open.** If both quorums are *started* with the same wrong time, they see just what they would after an outage of that length, when they must go on. They seal blocks from the future, and the chain waits for that time.
We considered letting the chain's time run ahead of the wall clock from such a seal on. Every other node would then have to take in blocks from the future before it could check their seal, which lets any miner fill its disk, and all would need to agree on the offset
within seconds. We did not build that.

## Cost

A running node whose clock is corrected forwards by over 10 s lags the tip for about twelve blocks, unless it is restarted. If nothing can be sealed without it, it lags for as long as seals had been stopped, so restart it. If every clock is corrected at once, blocks come twice as fast until the nodes have caught up.
A node whose clock is wrongly put far back shows its unsealed requests as `submitted` until the clock is right.

## Tests

`clocks::` in `testing/sim/tests/network/`. The open case is `the_chain_goes_on_after_every_signer_was_started_with_its_clock_ahead`, which is expected to fail.

## Checked independently

The fault scenario `skewed-clocks` passed on real processes, in its one run. We added `seals_resume_after_the_slow_clocks_of_half_the_devices_are_put_right`, in which no newer seal can vouch for the corrected time, and it passed as the code stood.
`Chain::endorse` goes by the wall clock and not by the believed time. We left that: it needs a polka or a payout, which signers who doubt their clocks never make for a block from the future.
