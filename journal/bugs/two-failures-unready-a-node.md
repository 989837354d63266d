# Bug: two dropped calls made a healthy node fail `/readyz`

## How it showed

An independent attack on [the noting of failures](../failed-calls.md) dropped two clients' lookups, six seconds apart. The node failed `/readyz` for 30 s. That change had caused this.

## Cause

Two failures with no success between them counted as lasting, if they were five seconds apart.

## Fix

It also takes five in a row.

## Cost

A call that hangs is named after about 40 s, and a rare one later still.

## Tests

We saw `two_calls_that_fail_far_apart_are_no_lasting_failure` fail without the fix.
The tester's case now passes on real processes, as does its control. Nobody has attacked this fix.
