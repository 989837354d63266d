# Nothing reported a deposit that could not be swept

An independent test of the operator's tools paid the previous set's address just after a handover, and stopped that set's members or raised the market above `fee_cap`. Forty blocks later no status had a `deposit_delay`, so no alert could fire.

## Cause

`deposit_delay` covered forwards and credits, and left out the step between them.

## Fix

At each Basalt block, a node finds the deposits that have waited for a sweep for over 25 blocks, which is what a sweep's patient fee aims at. Their entries and the status then have a delay, with the cause if the node can see one.
Deposits that are worth less than a sweep wait by design, and are left out. The status also leaves out sets that no longer forward, or anyone could keep the alert firing by paying an address whose keys are gone.

## Cost

Two reads of the store for each waiting deposit at each block, once a status is asked for.

## Test

`a_deposit_that_nobody_sweeps_is_called_late_until_it_is_swept_unless_it_is_too_small`.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
