# Bug 13: an old disk restored a retracted approval

## How it showed

An operator approved a change of device, took a backup, and retracted the approval. When the backup was later restored, the node signed the approval again and completed a change that cannot be undone.

## Cause

The node stored its operator's approval, and nothing on either chain records a retraction.

## Fix

The approval is kept in memory only, as an operator's consent to a loss already was. No disk can then speak for an operator.

## Cost

An operator has to approve again after a restart, if the change is not complete by the next election. `larkspur device approve` and the runbook say so. The store no longer has the table `approval`.

## Tests

`an_old_disk_does_not_bring_back_an_approval_that_was_retracted` in `testing/sim/tests/network/replacing.rs`.

## Checked independently

The code was read for other ways back. A signed approval names its election, so one in an old block lapses as any other does, and the lab's operators approve again after a restart. No fault was found.
