# One device that booted silenced every node

## How it showed

An independent test of finality found it on real processes. Of nine devices, three were down, one had lost its Basalt server, and five kept the nodes answering. One of the three booted. From then on no node answered, and that device never became warm.

## Cause

The five began a recovery seal, although they could have brought the device back as witnesses in 8 s. They counted the device without Basalt, which could not take their floor. A device with a floor gives no word and is no witness, and only a seal frees it.

## Fix

Devices count only those that offer the very same block, and take no floor for 20 s while eight can vote. [The design](../when-to-take-a-floor.md) has the options.

## Cost

Seals resume about 6 s later if eight to ten devices stayed warm.

## Tests

`devices_that_can_bring_a_booted_one_back_take_no_floor_and_nodes_answer_although_it_fails_again` and `a_device_without_basalt_makes_up_no_quorum_for_a_recovery_seal_however_long_that_lasts`. The model fails without either rule.
