# Bug: after a deadline, one device could burn the reserve

## How it showed

The threat model recorded it, and `nothing_is_refused_as_wasteful_after_the_deadline` demanded it. An independent review listed it as a loss: one hostile device could burn the daily limit, and charge every deposit its whole limit.

## Cause

Devices stopped comparing fees with their own once an address's emergency leaf was open, so that nothing could block the emergency path. But that comparison already gives way after two blocks without progress.

## Fix

Devices compare at all times. For a payout that relies on an unsealed block, a device compares with what it would ask for by the emergency leaf, and a withdrawal at depth 12 counts as waiting.
Going by the last seal, it would see no payout due while seals have stopped, and so would never give way.

Each quorum of the emergency leaf has more devices than can be hostile, so the refusals that only five requests lift can still be lifted.

## Cost

An emergency payout that the devices wrongly find wasteful waits two Basalt blocks. One that pays nobody and only settles a block has no such way out, or a hostile device could pass a quiet time off as a stall. It must be made at a fair fee.

With only eight devices needed, four hostile ones need just four honest ones that have no estimate, where they needed seven before the deadline.

## Tests

`one_device_gets_no_wasteful_payout_after_the_deadline` replaces the test that demanded the bug. `a_wasteful_emergency_payout_is_refused_until_two_blocks_have_paid_nothing` shows the way out. Both failed without the fix.
