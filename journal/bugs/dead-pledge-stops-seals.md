# A pledge for a fork that lost stopped all seals

## How it showed

An independent test of seals found it on real processes. One side of a split signed an emergency payout, which Basalt lost. The other side's fork won, with a cancellation of that withdrawal. All signers came back, and nothing was sealed until somebody made a new withdrawal.

## Cause

A pledged device votes for no rival of its block until Basalt buries some spend of that baton. No payout was due, so none was made.

## Fix

A device whose pledged block is off its best chain makes an empty emergency payout, as it does [for a rewind](emergency-recovery-leaves-followers-halted.md). Its burial ends the pledge by the same rule as before. The rules for voting and for pledges are unchanged.

## Cost

One payout by the emergency leaf. Seals wait for its six confirmations, and the status does not name the pledge meanwhile.

## Tests

`seals_resume_although_devices_have_pledged_a_fork_that_lost`, in `testing/sim/tests/network/losing_forks.rs`, saves nothing without the fix.

The case that first showed it now passes on real processes, with and without its trigger.
