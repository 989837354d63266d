# Bug 39: a dead device's polka froze the emergency path

## How it showed

In a simulation, two rounds of one seal were cut short, with a fork between them. One device locked on each branch. The second told the network of its polka, and then died for good.
After the deadline the surviving devices paid nothing, although they were an emergency quorum.

## Cause

After the deadline every node builds on the block of the newest polka that it has heard. A device signs no emergency payout against its own lock, unless it knows of a later polka.
Only devices announced polkas, and a device's voter took them only from other devices. So the producers followed a polka that no living device could learn of.

## Fix

A node that has not heard its preferred polka for five to ten seconds announces it itself, for as long as that seal is undecided. A device hands each gossiped polka to its voter, which checks it as it
checks one from a device. A polka proves itself, so it does not matter who passes it on.

## Cost

While a seal is stuck and no device announces its polka, the network gossips one more message every five seconds or so. No format changed.

## Tests

`the_polka_of_a_dead_device_does_not_keep_the_survivors_from_paying`, in `testing/sim/tests/network/locks.rs`, is the case that showed it. It fails without the fix.

## Checked independently

The fix was read, and nothing was found. The test was restaged after the fix, so it was run again with each half of the fix taken out, and with both. It failed all three times.
