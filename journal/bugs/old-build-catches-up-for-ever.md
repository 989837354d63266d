# An old build could catch up for ever

## How it showed

We noted it when we built [amendments](../amendments.md#what-is-left). No version of the rules has changed a block's format yet, so it has never happened.

## Cause

A batch is decoded whole. If it held blocks from both sides of a change of the rules, a build that cannot read the new ones would lose the old ones too. Only those would have halted it and told its operator to upgrade.

## Fix

A node ends a batch with the last block of the old rules. The receiver does not count that short batch as a failure of its peer.

## Test

`a_batch_ends_with_the_last_block_of_the_old_rules` failed before. No test has a block that a build cannot decode, or checks how the receiver counts the short batch.

## Cost

One more round trip for each change of the rules.

## Two other stops

A store whose two version files are both damaged kept its node from starting. That is [fixed](damaged-version-file.md#both-files).
A node whose Basalt server lacks an old block cannot know what that block paid, and says `not_ready` until it has a server that does. That [stays open](server-lacks-an-old-block.md).
