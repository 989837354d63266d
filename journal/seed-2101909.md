# A payout for a seal that no disk holds

At 3ce20baf, seeds 2101909 and 2101427 of the simulation fail. Both have four devices with thresholds of 3 and 2, and no liar. Neither is repaired.

## What the log of 2101909 shows

1. Seal 26 reaches eight hosts at about 25,485 ms, and a payout is signed at 25,500.
2. The power fails everywhere at 25,850. Every host comes back at seal 25, and Basalt mines the payout.
3. Two devices then lose their records, one to a new disk and one to a restored machine. The other two are confirmed, which is one short of a quorum.
4. The simulated operators vouch for the newest seal that any host has ever held, which is 26. No node has it, so the override never takes effect, and seal 26 is never made again.
5. The checker has seen no node keep that seal, and says that the payout "does not pay the next saved withdrawals in order".

Seed 2101427 ends in the same stall, with two new disks and overrides that never take effect. We did not trace which seal it lost.

## What is not known

A payout waits for no disk, because the devices' locks are meant to make the same seal again. We have not checked that they would here, once the operators vouch for seal 25, which is the newest that any node has.
If they would not, a rival block could be sealed after Basalt has paid for this one. Nor do we know whether the seeds fail because a record may now be committed without a sync of the store.

The next step is to replay both with operators who vouch only for a seal that some node holds, and to stage the same story with 15 devices. That changes the harness, so it needs an independent check.
