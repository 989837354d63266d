# A device that prunes, with an old record, was never vouched for

## How it showed

Two independent tests, of finality and of pruning, found it on real processes. After a general power cut, two of five devices came back with old records and damaged stores, and joined by snapshot. Nothing was sealed again, and their status blamed a fork and advised a waiver.

## Cause

The vouched block had to descend from the last final block in the record. That header lay below the snapshot, and a block that the node could not place counted as a rival.

## Fix

A block at or below the node's last final one stands in the way only if it is known to be a rival. The snapshot itself rests on a buried payout, which outweighs an old record. The same now holds for a floor beside an emergency payout.

## Cost

None.

## Tests

`a_device_whose_record_names_a_block_that_it_will_never_fetch_is_vouched_for_after_a_power_cut`.
