# An override that was forced just as a missing device returned stopped seals

## How it showed

[An independent reading](../checks/attack-the-fixes-since-0.4.0.md) suspected it. In the simulation three devices had floors, a fourth returned, and their operators forced them within the next second. At least nine of 36 timings then had no seal for 70 s, and asked for operators again.

## Cause

[A forced device](../when-to-take-a-floor.md#after---force) offers no floor until one comes that was missing. The fourth had just answered, so it did not count as missing, although no recovery seal had been tried with it.

## Fix

A device that joined the attempt less than 5 s before the order counts as missing.

## Cost

A hostile device can undo an override by joining just before it. It could already do that by joining just after.

## Tests

`so_do_those_that_were_forced_just_as_it_returned` plays three of the timings that failed, and fails without the fix. We ran all 36 once with it, and seals resumed in each.
