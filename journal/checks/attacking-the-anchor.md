# Attacking the anchor

The rules in [docs/recovery.md](../../docs/recovery.md) were checked independently once they were built. We read the signer, the record's files and their callers, and staged each suspicion as a test. We then broke the rules on purpose, to see whether the stories that had been staged anew would notice.

## What broke

**Two kills and two changes of disk made a warm device vote twice.** Every start raised the record's counter, and wrote the disk before the anchor. A process that keeps dying between those writes, as it does on a disk that fails to sync, runs that disk's counter ahead. If the operator takes the disk out, lets the device vote and puts the disk back, the higher counter wins over the anchor that holds the vote. No liar and no reboot are needed.
A start now writes the anchor first. The test in `crates/signer/tests/signer/kills.rs` plays every sequence of four runs, each with any earlier disk and a kill after any write, in under two seconds.

**A stale anchor overruled what a cold device had signed elsewhere.** The anchor was meant to win over an empty disk, but it won over any record that had never been warm. The device is now cold in that case.

**Plain reboots could stop seals for good, with no alert.** After a deadline, a buried payout made a device warm and erased its frontier. It then needed five witnesses that had one. If one of just five had died meanwhile, all the rebooted devices voted nil for ever. They were not cold, so they called no operator, and a confirmation did nothing.
A device now keeps the frontier that its witnesses showed before the burial, and names the override if it has none.

**Reboots in turn added up while the quorum was lost.** We killed five devices and rebooted six others, one at a time. A device that has just become warm may be a seal ahead without knowing it, and the next needed eight witnesses that were not. So four stayed cold, and the return of the eleventh device brought no seal, although no more than six machines were ever down.
The story that had covered this still passed, because its restarts had become warm. Five witnesses include a voter of every polka, so the frontier now takes five. Marks and pledges still take eight.

**A word could count after its lease.** A node handed words to the signer before it expired their roll call. After a stall too short to be called a pause, a word counted up to 1.5 s late, and a cold device allows for 80 ms. We found this by reading, and it was fixed without a test.

We read the fixes and ran the stories again, and found nothing more.

## What the threat model had wrong

- It gave 4 as the bound for a seal against a roll call. In an emergency a roll call waits for the locks of only five devices, so the bound is 1. `in_an_emergency_one_liar_does_not_make_a_node_deny_a_seal` shows it, and the denial goes away if every lock is awaited. We kept the rule, because one survivor with an open precommit would otherwise silence every node until a payout is buried.
- It confined the exception that needs no liar to a fact that just eight devices hold. We had ten devices hold an undone settlement, cut off seven and replaced three machines, and the settlement was denied. Five witnesses that lack the fact are enough.
- An old disk alone can count as a restored machine. If it is from before the device was last cold, the device deletes its anchor.

## What held

- Seven of 15 machines reboot at once, and then seven others, with no operator.
- Three of the last eight machines are replaced, then three more, and they pay with no operator. All eight can also reboot in turn, and seal again when three others return.
- A machine is lost within moments of the seal that seats a new device, in 48 seeds.

These guesses were wrong on reading. The voter does not drop the anchor's lock while an old store catches up. A kill during the import of a released store repeats the import, and leaves the device cold. A founding mark is gone before the first signature leaves. A retired device that is cold can pledge freely, but the other seven signers still meet every seal.

## Are the stories as strict as before?

We made the signer trust any disk and ignore its anchor, and ran 126 stories. Of those, 83 failed. Of the other 43, four are expected failures, and 34 test that devices get back to work or touch no disk. The last five leave at most six devices together, so the size of a roll call protects them, as it did before.

| Rule removed | Stories run | Stories that failed |
|---|---|---|
| The buried payout must rely on the stamp. | 5 | 4 |
| A cold device waits for its frontier. | 6 | 5 |
| A witness must prove its lock. | 3 | 3 |
| Eight witnesses are not enough after a deadline. | 5 | 1, and 3 once the frontier took five witnesses |
| A cold device votes on the open seal only if it lacks no pledge. | 5 | 2 |

The fourth row taught us something. With four devices the frontier had needed all three others, and one of them never voted, so the device stayed cold for a reason that the story did not name.

Eleven tests wiped a device or cut its power and had not been staged anew, so their devices kept the anchor and never rejoined. They now erase it, or play both cases, and all pass.

Two weaknesses remain. The operators in the random seeds confirm or override a device soon after it asks, so those seeds cannot show that a device asked needlessly. Only the staged stories show that.
And `a_device_that_has_never_begun_does_not_count_as_a_lost_disk` and the story after it hold only for wipes that keep the anchor. Beside replaced machines, a device that has never run is no witness.
