# The checker called payouts early after a deep reorg of Basalt

## How it showed

`scripts/faults --seed 3201 credit-recovered` failed at 5196542 with "paid too soon: block 349 was paid at depth 3", and four more like it. The lab's oracle, which keeps the orphaned blocks, passed the same run.

## Cause

The payouts were in time, and the checker was wrong. The reorg undid a credit in an unsealed Larkspur block, so that block and those above it were orphaned. The final chain therefore has no block for the
2.8 s before the reorg. The checker measured depth on the final chain alone, and allowed for forks only where the scenario had staged one on Larkspur.

## Fix

For a payout that Basalt accepted in such a gap, the checker also counts the tips that nodes had reported to the probe by then. It has no new allowance. The same record then passed.

## Cost

None.

## Tests

`test_a_payout_signed_at_depth_6` still plants an early payout, and expects the complaint.
