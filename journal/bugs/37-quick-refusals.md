# Bug 37: signers that refused quickly kept the emergency leaf from being tried

## How it showed

Five devices, or half the weight, stayed in touch and refused every proposal. Long after the deadline nothing was paid, and none of 1,134 proposals had been for the emergency leaf.

## Cause

A coordinator turned to the emergency leaf only when too few signers seemed to be there, or once it had left out those who held a spend up. A refusal takes no work, so it arrives before any signature. The round
then ended at once, everyone who had not answered yet looked as guilty as those who had refused, and the coordinator rightly blamed nobody when that would have left no quorum.

## Fix

The emergency leaf no longer depends on knowing whom to blame. When a spend fails after its address's deadline, the coordinator asks everyone by that leaf, at a price that fits any quorum. This holds for payouts, sweeps and forwards alike.

## Cost

After a deadline, a round that fails is followed by one more, and a spend that it signs pays for the largest witness. No format changed.

## Tests

`five_devices_that_refuse_to_sign_stall_payments_only_until_the_deadline` and `half_of_the_weight_that_refuses_to_sign_stalls_payments_only_until_the_deadline`, in `crates/cosign/tests/custody/overdue.rs`, are
the cases that showed it. Both fail without the fix. A third test there has devices that never answer.

The simulation gained `refuse_to_sign`, in which only as many devices sign as the emergency leaf needs, among all its usual faults, while elections take office. Seeds 0 to 199 of it passed, and one seed in twenty now plays it.

## Checked independently

The fallback was read line by line, and its tests were run again. It is tried once in each round, only where the address's own deadline has come, and signers judge it by the same policy as any other spend. No way was found to skip it or to use it early.
