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

## Checked independently

The record bears this out. Basalt took the payout for block 349 61 ms before the reorg. The probe's last answer before that had tip 359 and seal 348, and one 10 ms after it had tip 360 and seal 349, which is depth 12.
Against the reported tips, each of the five payouts was 10 or 11 deep, and the rest is the probe's lag, which the existing allowance covers.

The replacement is as strict. Outside such a gap nothing has changed, and inside it the same limits apply to heights that nodes really had. With the reported tips capped at 354, the same record fails again, for blocks 348 and 349.
No test in the suite plants an early payout inside a gap.
