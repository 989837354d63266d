# In a halt, one device could take the whole allowance

An independent review suspected it from reading, and a test showed it. A device signed a fee of 600,000 sat for a payout that needed under 10,000.

## Cause

Devices judged almost no fee in a halt, because a halted vault made no payout. It [now makes one](undone-posting-strands-deposits.md).

## Fix

Devices judge that payout like any other. Blocks count as a stall only while an honest coordinator would post, or a hostile one could ask early and wait for the others to give way.

**Cost.** To evict an undone payout, the coordinators may have to wait until five of them have asked.

## Test

`one_device_does_not_get_the_allowance_for_the_payout_of_a_halted_vault` in `custody/joint.rs`. No test stages the early request.
