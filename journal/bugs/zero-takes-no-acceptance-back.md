# `--accept 0sat` did not take an acceptance back

## How it showed

An independent test of the operator's tools followed the runbook on real processes. Basalt had mined the undone deposit again. An operator accepted, and then ran `--accept 0sat` to take that back. Its device went on signing.

## Cause

The runbook was wrong. The figure is a limit, and a loss of nothing is within a limit of nothing. We wrote that sentence when we began to [store the acceptance](restart-forgets-an-acceptance.md), and no release has it.

## Fix

The acceptance is [no longer stored](backup-revives-an-acceptance.md), so restarting the signer takes it back at any loss, as in 0.2.0. The runbook now says so.

We did not make zero mean "none". When the loss is nothing, `larkspur recover` of 0.2.0 tells its operator to run `--accept 0sat`, and that must go on working.

## Cost

Taking an acceptance back needs a restart.

## Tests

`a_loss_of_nothing_is_accepted_with_zero_and_a_restart_takes_that_back` shows both halves. We did not run it against the code that stored the acceptance.
The independent case follows the old sentence, so it still reports the bug. A copy that restarts the signer in its place passes.
