# A second reorg hid the alarm for an undone credit

A review of [an earlier fix](../checks/final-checks.md#an-alarm-outlasted-its-seal) found it. A recovery needs two rewinds, and a second reorg sets a node's books back before the first rewind is sealed. The alarm then ended until the node had read that reorg.

## Cause

The seal of a rewind ended the alarm unless the books showed the remaining credit as undone. Books that have gone back show nothing.

## Fix

If the remaining credit is no newer than the one that raised the alarm, the books must hold it. We had thought that such a node knows no more than one that is syncing. But a node that syncs has read as far as the credit that raised its alarm, so it can judge every older one.

## Cost

After a complete rewind, the alarm lasts until the node has read the second reorg.

## Test

`a_second_reorg_does_not_lift_a_halt_if_it_comes_before_the_first_rewinds_seal` was expected to fail, and now passes.
