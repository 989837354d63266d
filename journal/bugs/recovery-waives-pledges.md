# During a recovery, devices sealed a rival of an emergency payout

## How it showed

We suspected it from reading, and then showed it twice in the simulation, with thresholds of 3 and 2 of 4. In both, a deep reorg had undone a sealed credit and the operators had accepted the loss.

- Two devices signed an emergency payout that was kept back, and the members went over to another fork. One signer came back with an old disk, and sealed that fork with the devices that had been dead.
- A new device sealed with two old ones, while the retired device and the fourth paid another history from the old address. Fifteen nodes halted.

## Cause

Three rules make a device vote nil until a payout is buried: the [blank pledge](wiped-device-forgets-a-signature.md), the [doubt of an old disk](old-disk-forgets-a-pledge.md) and [a new device's wait](14-quorums-overlap.md#a-change-of-device).
All three were waived during a recovery, because we believed that a recovery needs a seal before any payout. It does not. A signer signs again once its own operator has accepted the loss.

## Fix

The waivers are gone. The payout that ends each wait needs no new seal:

- If the deadline of the set in office has passed, it is an emergency payout for a deep block. That settles the rewind too.
- Otherwise the baton is at an older address. The handover from there relies on the seal from before the reorg, and the policy counts the loss as it does for any payout.

## Cost

A recovery that needs the vote of such a device ends about 70 minutes later. The payout needs a quorum of the baton's address whose operators have accepted the loss. If there is none, seals wait too, as they do outside a recovery.

## Tests

All are in `testing/sim/tests/network/lost_disks.rs`.

- `during_a_recovery_an_old_disk_seals_no_rival_of_a_payout_that_it_has_forgotten` and `nor_does_it_during_a_recovery` failed before. An empty disk has no such test. It is bound by the same check as an old one.
- `a_recovery_in_an_emergency_ends_although_seals_need_a_device_that_has_restarted` and the test after it show that the wait ends in both cases.

## Checked independently

Six recoveries were run on real processes, each with a double spend, a top-up, no withdrawals and one of four devices dead, so that every seal needed a device that doubted its disk. In four the deadline of the set in office had passed,
and that device was restarted before the deadline, restarted during the halt, restarted with all other nodes, or wiped. In two the reorg undid a handover from an address past its deadline, and the device was restarted or wiped.

Every recovery ended within nine Basalt blocks of the operators' consent. In five, seals went on, later withdrawals were paid and the audit passed. The device that was wiped in the emergency went on voting nil,
but [it did so without a recovery too](wiped-device-forgets-a-signature.md#checked-independently). A rival during a recovery, and a new device's wait, were checked only by reading.
