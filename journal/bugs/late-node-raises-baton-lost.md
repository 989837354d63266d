# Bug: a node of 0.1.0 calls an amended payout a theft

## How it showed

An independent test of the operator's tools left one node on 0.1.0, as the runbook allowed, and amended the daily fee limit. That node halted with `baton_lost`, for which the runbook said to assume that all keys were stolen.

## Cause

Payouts under an amended limit have a commitment that 0.1.0 cannot read.

## Fix

A released program cannot change, and 0.2.0 already makes such commitments. So the runbook and the changelog now say to upgrade every node before that amendment, and the alarm's entry says to upgrade such a node first.

## Cost

A node that stays on 0.1.0 still raises the false alarm, so the tester's case still shows it.

## Tests

No test of ours covers it, since no code changed. We ran a copy of the tester's case that follows the new step, and it raised no alarm. Its control upgrades the node after the false alarm, which cleared it.
