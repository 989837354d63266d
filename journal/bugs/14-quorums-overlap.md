# Bug 14: genesis accepted quorums that need not overlap

## How it showed

With 3 of 5 devices and an emergency threshold of 2, a split that outlasted the deadline sealed one history on one side and paid another on the other. Nobody was hostile, and 8 of 11 nodes halted.

## Cause

A pledge stops a conflicting seal only if some device is in both quorums. Genesis checked only that the emergency threshold was the lower one.

## Fix

`Genesis::check`, which every node and `larkspur genesis` run, demands that the two thresholds add up to more than the number of devices. Any two seals then share a device too. A scenario with such a
federation is refused as bad input, with the least threshold that would do.

## Cost

Federations such as 2 of 3 and 3 of 5 can no longer be founded, because they have no reduced threshold that is safe.

## Tests

Three tests in `testing/sim/tests/network/founding.rs` split such networks, and forked before the fix. A fourth shows that 11 and 8 of 15 keep one history.
`founders_and_nodes_refuse_a_network_that_could_fork_or_freeze` runs the command.

## Checked independently

The shipped thresholds, 3 and 2 of 4, kept one history through an even split beyond the deadline. Their quorums share only one device, and a change of device takes that one away until its handover is buried. We tried to fork
such a network by splitting it at 20 moments around the seal that seats the new device, in six seeds, and after that seal in three. It did not fork, but we did not hit the moment at which one side has that seal and the other only a lock.

## A change of device

That moment does fork such a network, with nobody at fault. One device precommitted the seal that seats a new one, and was cut off with the retired device before it saw that seal. The other two and the new device went on sealing.
At the old address's deadline, the two that were cut off paid their own history from it. Fifteen nodes halted.

Where the two quorums may share just one device, a new device now votes nil until the baton is buried at an address that has its key (`awaits_its_handover` in `replica/src/signing/sealing.rs`). Seals until then are by a quorum of the old
federation, which meets every emergency payout. Refusing such thresholds at genesis would have been simpler, but would have left no federation of four that survives a dead device.

For about an hour after a change, such a federation needs all its remaining devices to seal. The full size, 11 and 8 of 15, is not affected. The wait was at first waived during a recovery from a deep reorg, [which was wrong](recovery-waives-pledges.md).
`a_new_device_seals_nothing_against_an_emergency_payout_from_the_address_before_it` failed before.

That wait was checked independently, by reading alone. We found no way to prolong it: the handover that ends it needs three of the old address's devices, and those three can seal without the new one.
