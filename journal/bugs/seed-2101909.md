# A payout for a seal that no disk holds

At 3ce20baf, seeds 2101909 and 2101427 of the simulation fail. Both have four devices with thresholds of 3 and 2, and no liar. The fault was in the simulated operators, and the product needed no change.

## What the log of 2101909 shows

1. Seal 26 reaches eight hosts at about 25,485 ms, and a payout is signed at 25,500.
2. The power fails everywhere at 25,850. Every host comes back at seal 25, and Basalt mines the payout.
3. Two devices then lose their records, one to a new disk and one to a restored machine. The other two are confirmed, which is one short of a quorum.
4. The simulated operators vouch for the newest seal that any host has ever held, which is 26. No node has it, so the override never takes effect, and seal 26 is never made again.
5. The checker has seen no node keep that seal, and says that the payout "does not pay the next saved withdrawals in order".

Seed 2101427 ends in the same stall, with two new disks and overrides that never take effect. We did not trace which seal it lost.

## The cause

The runbook has an operator name the greatest `seal_number` in any node's status. A status shows only what is on disk, so no operator could have found seal 26. The simulated operators took it from the nodes' memories before the power cut.
They now name the newest seal that a running node holds, that a stopped node last held, or that a client was ever shown. The last of those keeps the harness as strict as it was: if the product loses a seal that it has shown, the override still never takes effect.

With those operators both seeds pass at 58308ab1. The devices make the seal again, and the payment is in order.

## Could a rival have been sealed?

Two things prevent it. The devices that kept their disks are locked on the block, and an overridden device takes on the locks that it hears. Besides, no device votes for a block that conflicts with the one that the mined baton relies on.

`overridden_devices_seal_no_rival_of_a_mined_payout_whose_seal_no_disk_holds` tests the second alone. All 15 machines are restored to before their locks, a miner shows a heavier rival, and every device is overridden.
The paid block is sealed. When we made the nodes ignore the mined baton, the rival was sealed and the test failed.

## What we did not do

Our first guess was the new rule that lets a record be committed without a sync of the store. That was wrong: the blocks were on the disks, and only the seal was not.

We could make each payout wait until its seal is on disk. That would add a sync to every signing wait, and would help only if the payout is withheld, every device with a lock is lost or unheard, and operators override the rest.
The threat model already counts each of those overrides as a liar.
