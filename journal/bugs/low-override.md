# An override with too low a seal lost a saved withdrawal

## How it showed

The runbook warned of it, and an independent test showed it on real processes. All machines rebooted, and all but one device's came back with old disks. That one was still down.
The operators named the greatest seal of the running nodes, 10 of 23, although Basalt's mempool held the payout of a later withdrawal. A node then denied that withdrawal, and `conflicting_seals` was raised when the last device returned.

## Cause

The override took the number on trust. Only a payout that was already mined held a device back. `confirm-disk` took a restored disk on trust in the same way.

## Fix

The order now waits in the replica until the device has the seal, has read the mempool, and has heard from every device or waited two seconds. It is refused, at once or later, if

- the device itself, another device or a listed peer has a later seal, or
- the pending or the mined payout relies on a block for which the device has neither a seal nor a lock. For an emergency payout it is enough to hold the block.

A lock counts, because [a power cut can take the newest seal from every disk](seed-2101909.md). A stranger's claim does not count until its seal is downloaded, or anyone could block the override.
The number is not compared while five devices are at work, since it is then out of date within a block, and one of them has signed every seal. The answer names the devices that could not be asked. `confirm-disk` is refused on the evidence of a payout too.

`force` skips the checks. Without it, one lying device or a seal that is really lost would keep the network down for good.

## What we rejected

Refusing whenever a device cannot be asked. The override is for when devices are gone, so operators would learn to force it, and lose the other checks too.

## Cost

An override or a confirmation can take three seconds to answer. A true confirmation is refused if the device and all its peers lag behind a payout and have no lock, and must be repeated.

A seal that only an unreachable node holds, and whose payout is not on Basalt, can still be overridden. No device can see it.

## Tests

`testing/sim/tests/network/overriding.rs`. The stories that use an override to make a liar still call the unchecked one. The operators of the random seeds use the checked one, and force it if it is refused.

With the fix taken out, the tests of the fault failed. The run that first showed it now passes on real processes.

## What the independent attack found

- **A confirmation went unchecked while Basalt's server was still starting,** as it is after a power cut, and the saved withdrawal was denied again. A confirmation now waits in the replica too, until the mempool has been read.
- **An override with `discard_record` that was refused during its wait had already erased the record.** The record is now discarded only when the override takes effect.

`a_confirmation_that_comes_before_basalt_is_read_is_checked_and_a_refused_override_discards_nothing` covers both, and failed with the first fix taken out. Both of the attack's runs now pass.

## Later

The override now names a block, and waits for every device. [override-names-a-block](../override-names-a-block.md) has why we changed our mind about the devices that cannot be asked.
