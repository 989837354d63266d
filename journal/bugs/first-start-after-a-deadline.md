# Devices that first met after a deadline came to count as lost disks

## How it showed

Simulation seed 1006902 never made a seal. Outages kept the devices apart until the first deadline had passed. Five of seven then met and voted nil, and a power cut followed.
Afterwards all seven heard each other, but five reported new disks and no founding mark, so they waited for their operators. Nothing was lost. Seed 1005053 failed in the same way, with three of four devices.

## Cause

A device's founding mark is deleted when it first rejoins, and its record must begin at once. But after a deadline the record also waited for the pledges of enough devices that have records, or of all. At a first start
nobody has a record. So while one device was missing the others could not vote, and a restart left them with neither mark nor record.

## Fix

A device whose key had its mark now begins its record at once in that case too. A snapshot can bring a mark back, so it [doubts its pledges](old-disk-forgets-a-pledge.md) as an old disk does (`inherit_or_doubt_pledges` in `replica/src/signing/rejoining.rs`).

## Cost

Such a device votes nil until it has heard all others or a payout is buried. Before, one that joined a running network could vote as soon as it had heard eight devices with records, even if it heard those only after it had rejoined.

## Tests

`nor_do_three_that_first_meet_after_the_deadline_and_then_lose_power` and `three_devices_that_first_meet_after_the_deadline_seal_without_the_fourth`, in `testing/sim/tests/network/lost_disks.rs`, failed before. The seed now passes.

## Checked independently

On real processes, three of four devices first started after the deadline, and all nodes were then killed and started again. Before the fix they waited for their operators. With it they sealed within twelve Basalt blocks.
By reading, a restart loses the doubt but makes a new one, so a mark that a snapshot has brought back gains nothing.
