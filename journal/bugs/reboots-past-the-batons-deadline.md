# Past the deadline of the baton's address, plain reboots stopped all seals

## How it showed

An independent test of the core kept the market over `fee_cap`, so that no handover was mined while elections went on. Once the baton's address was past its deadline, two of five devices rebooted with their disks intact.
They stayed cold beside three warm ones, and nothing was sealed until the market fell.

## Cause

A cold device may have forgotten a pledge, and a pledge lasts until the next handover is buried. So it waited for a final stamp whenever the *buried* set was past its deadline. But only the deadline of the set *in office* allows a payout without a seal.
With no emergency, the stamp needed a seal, and the seal needed the cold devices.

## Fix

A pledge needs a roll call in which eight devices have stated the deadline of the set in office. Those words must now all name that set. Each device records the newest set for which it may have given such a word, and testifies it.
A cold device needs no stamp if the set in office is not past its deadline, and eight witnesses have stated no deadline since the baton came to its address. They meet every such roll call, so no pledge exists.

A device that becomes warm past a deadline in any other way cannot rule out such a word, and records the set in office. So does a record of an earlier version, for the set that its marks name.

## What we rejected

Asking the witnesses whether they hold a pledge now. Four devices could sign a payout and forget it, and four witnesses could sign the same one in a later emergency.

## Cost

The record and the testimony have one more field. If a real emergency has ended in a seating whose handover is not yet buried, five reboots at once still need operators. So they do after the upgrade, until the next handover is buried.
The model has one set in office, and does not cover this rule. [A later fix](reboots-after-the-upgrade.md) removed most of the cost after an upgrade.

## Tests

`new_machines_stop_no_seals_once_the_batons_address_is_past_its_deadline_unless_there_was_an_emergency`, in the simulation.

With the fix taken out, the tests of the fault failed. The run that first showed it now passes on real processes.
