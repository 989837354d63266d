# A hostile device could make one that restarted vote nil for ever

## How it showed

It had been suspected from reading, and was thought to delay one seal at most. An independent reviewer showed in the simulation that it stops them all.

One of four devices is down. A hostile one completes a polka with a prevote that it shows nobody, and then casts no more votes that the others can see. When the device that was down starts, the liar tells it of that lock, and leaves out
the attestations. No seal followed in 60 simulated seconds, although three honest devices were connected. With the attestations left in, seals went on.

## Cause

A device that rejoins takes on the others' locks, and checked only their polkas. A polka covers the statement and not its attestations. No leader could propose that statement again, since no honest device had a valid copy with its polka.
The locked device prevoted nil on every other, so no later polka could release it, and its disk kept the lock.

## Fix

A device's memory counts only if its lock passes the check that a proposal with a polka must pass, or is out of date. That needs the lock's block, which the device already asked for.
A liar that spoils its lock or keeps the block back thus counts as silent, which it could be anyway.

The whole memory is left out, and not only the lock, because a lock can also explain a payout whose seal is lost. Its word that the deadline has passed is still heeded.

## Cost

A device that starts checks the attestations of each lock that it is told of. If it lacks that lock's block, it waits for the block and the next answer. No format changed.

## Tests

Both are in `testing/sim/tests/network/locks.rs`, and both fail without the fix.

- `a_lock_without_its_attestations_does_not_bind_a_device_that_restarts` is the case above.
- `nor_does_it_if_the_liar_keeps_back_its_block_which_has_lost_a_reorg` also fails if a lock that cannot be checked yet is let through.

The case needs a hostile build, and has not been run on real processes.

## Checked independently

An independent tester reached the same stall by another route, in the simulation. A lock is checked when it arrives, but is taken on only once enough devices have been heard. The liar told of a sound lock, on a block that had lost a reorg, and fell silent.
The miner of that block then evicted it from every honest node with a dozen twins. The device took on a lock whose block only the liar had, and no seal followed in 60 simulated seconds.

A memory now also stops counting while the device lacks the block of its undecided lock. The next answer would have had that effect, so an honest device loses nothing more by it.
`nor_does_a_lock_whose_block_a_miner_evicts_once_the_device_has_checked_it` fails without this repair.

No new stall or lost lock was found with honest devices:

- In the simulation, all four devices lost power while just one held a lock. The 64 runs combined a rival fork, a wiped disk, a longer outage, a shallow reorg of Basalt, short epochs, and devices that stayed away into an emergency. Payments went on in all of them,
  also after a further restart. The 16 with both a fork and an emergency were run again with the repair, and passed.
- On real processes with four devices, three runs of 100 s mixed one-way cuts, pauses, stalled Basalt servers, reorgs, emergencies and changes of office. All devices were killed at once 18 times, and in 8 of those one came back with an old or empty disk.
  All 1,158 withdrawals were paid once and in order. Restored founders still decided seal 1 again from the lock of a device that had been cut off.

A lock during a recovery from an undone credit was checked by reading alone.

Another independent tester then tried to make that repair keep honest devices out, and could not. By reading, a lock on a block that is final or conflicts with a final one never counts as lacking. Any other block is asked for with each answer,
and a locked device holds on to it. On real processes with the repair, restored founders again decided seal 1 from the lock of a device that had been cut off, and sealed no rival. Every device also rejoined in
[two runs of mixed faults](ready-while-its-disk-counts-as-lost.md#checked-independently). No run on real processes evicted a lock's block.
