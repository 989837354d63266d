# A power cut at eight or more devices needs operators

**Since fixed** for a cut that spares the members: see [members-vouch](../members-vouch.md). What follows still holds if both layers lose their memory.

This is the known price of [the anchor](../anchor.md). Release 0.1.0 went on by itself once all 15 devices had met.

We tried that again: a cold device became warm once it had heard all the others, and each had a record. `the_old_disks_of_all_its_signers_do_not_undo_a_seal_that_one_follower_holds` then failed for replaced machines, with "the devices have sealed another history".

No rule can do better. Take a backup of every machine, and let them make one more seal that reaches a single follower. Restoring those backups gives each device the very disk and memory that a power cut at the time of the backup would have left.
If they go on after the power cut, they go on after the restore, and a saved withdrawal is lost. Only state that no backup holds could tell the two apart, such as a hardware counter, and a device here is a process with its key in a file.

Asking the members, Basalt or the clock does not help. The backups include the members' machines, the lost seal's payout need not have left a device, and the power cut can last as long as the restore takes.
Calling a withdrawal saved only once Basalt shows its seal would help, but we promise that at depth 12.

`devices_go_on_by_themselves_after_a_power_cut_at_all_of_them` is expected to fail.

## A second attempt

We let a cold device with a record become warm once its old words had expired, and it had reached a quorum of devices that all had records. That needs no operator even if four machines stay down.
The expected failure then passed, and the same test of old disks failed with the same message. We dropped it.

We did not build the hardware counter, since we have no such device to test with. A counter in a file or a virtual TPM comes back with the backup, so the argument above covers it.
