# A founder that was informed after a deadline never became warm

Seed 82 of the simulation found it. No release has it.

## How it showed

Two of four devices were down or cut off from the network's first second until after its first deadline. They came back, voted, and then stayed cold until the calm ended. Release 0.4.0 passed the same faults.

## Cause

[The device's one list of stages](../when-to-take-a-floor.md) had replaced a flag for an unused key with the stage `Unused`, which a device leaves once it is informed. After a deadline, its witnesses can inform it a few milliseconds before it has read Basalt's mempool and knows that nothing was ever signed. It was then no founder any more, and no other way was open.

Our first guess was a new draw of the seed. But the faults were the same, and the old log showed the device ready 5 ms before it was warm.

## Fix

Whether it is a founder depends on its past, as it did before, and not on its stage.

## Tests

Seed 82, which failed before, and `a_founder_that_is_informed_after_a_deadline_founds_once_it_has_read_basalts_mempool`.
