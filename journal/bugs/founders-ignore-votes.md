# Restored founders ignored the votes that they were told of

## How it showed

In the simulation, two of four devices precommitted the first seal, and then got back a memory from before their first start. They founded the network again with the device that had been down, and made a second first seal.

## Cause

We had written that nothing tells such devices from new ones. That was wrong in this story: the fourth device answered them, and said that it had prevoted. Founding looked only for a seal or a payout.

## What we tried

A device does not found if another has voted, and as many have a record as it needs witnesses. It becomes warm in the usual way, and so waits for the rounds that it may have voted in.

Our first version counted only witnesses, and the story still failed. We did not keep the simpler rule that any vote stops a founding, since the first founder's prevote could then shut out the rest.

## What stays open

If the other voters are silent, or their answers come last, the restored devices do see what new ones would. We tried demanding answers from all devices, none with a vote. A network with one device absent could then never begin, as two stories showed. That would still fail if every voter were restored.

## Cost

A device that first starts during the first seal's rounds waits for them to end.

## Tests

`two_of_four_devices_whose_founding_marks_come_back_make_no_second_seal` now passes. Like its siblings, it allows that the stalled device abstains and makes no seal at all.
`restored_founders_make_no_second_seal_although_the_only_other_voter_is_silent` is new, and is expected to fail.

## Undone

Seed 82 of the simulation then never got its first seal, and two of its four devices stayed cold. We undid the change and its tests, so `two_of_four_devices_whose_founding_marks_come_back_make_no_second_seal` is expected to fail again.

## The fix that stayed

That another device has voted proves nothing about this one, and that is why the first cure shut true founders out. The proof is the founder's own signature. Every device already keeps the last votes of each seat, to catch conflicting ones.
Until the first seal, it now sends them back to a device that connects. A founder that is shown a vote which its record lacks deletes its mark and is cold, even if it has founded meanwhile.

Nobody can forge that vote, so neither a late start nor a hostile device can hold up a true founding. The protocol has no new message.

`testing/model/src/founding.rs` plays every order of a founder's votes, its restore and the reminders. The story above passes, and failed with the rule turned off.

If no device that saw the votes can be heard, the restored devices and the absent one have exactly the disks, memories and messages of a new network with one device down, which must start.
`restored_founders_make_no_second_seal_although_the_only_other_voter_is_cut_off` is expected to fail.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
