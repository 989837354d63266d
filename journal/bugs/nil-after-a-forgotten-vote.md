# A device votes nil where it has voted for a block

This bug is open.

## How it showed

An independent test reported it from its record. We reproduced it with one signer, which prevotes for a block, loses its disk and its anchor, hears five witnesses, and then signs a nil prevote in the same round. With its disk kept, it refuses.

## Cause

A device that may have forgotten votes [votes nil](02-empty-disks.md) through all the rounds that could hold them, so that those rounds end. It cannot know in which of them it voted, since the only copy of a vote may be at a device that is cut off.

## What we tried

We ran each change against three of the simulation's stories in `reboots.rs`, which all pass without it.

| Change | Result |
|---|---|
| A device signs no vote in a round in which it may not vote for a block. | Seals never resumed, in all three stories. |
| Only a device that is still cold keeps silent there. | Two stories passed. After seven machines rebooted at once, seals never resumed. |

A round ends only with the votes of a quorum. So once five of 15 devices must keep silent in it, it never ends. We took both changes out.

## The harm

By reading, no seal rests on a nil vote, no lock is released by one, and only two votes for different blocks convict a device. The second vote can end a round early.

## Tests

`a_device_that_has_lost_its_disk_too_does_not_vote_nil_where_it_has_voted_for_a_block` is expected to fail. `a_rebooted_device_does_not_vote_nil_where_it_has_voted_for_a_block` is its control.
