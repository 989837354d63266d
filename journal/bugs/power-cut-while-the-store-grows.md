# A power cut while its file grew ruined a sound store

## How it showed

An independent tester found it on real processes, with a model of a power cut: the node was killed, and its tree was cut back to the length that had last been synced. It showed once in about 1,400 random trials, and every time when it was aimed.
The node set its store aside, and so lost all that it had synced. Its peers had the chain, but a device forgot its votes.

## Cause

redb lengthens its file and then writes the new length into its header, with no sync in between. If only the header reaches the disk, the file looks cut short.

## Fix

The file is synced whenever its length changes.

## Cost

A checkpoint that changes the file's length waits for the disk once more.

## Tests

`a_new_length_of_the_tree_is_durable_before_anything_else_is_written`, in `crates/node/src/disk/tests.rs`, failed before the fix. No real power was cut.

A tree that really is cut short still makes redb panic. The node catches that and sets the store aside, but its log shows the panic's message.

## Checked independently

The aimed case was run again on a device and a follower, and both kept all that they had saved. In about 1,700 more random trials with modelled power cuts, no node panicked or lost a seal that it had reported.
A crash during a store's very first start can still get it set aside, as before, but it then holds nothing.
