# An anchor that a device could not delete later made it warm

## How it showed

An independent review suspected it, and an independent test showed it on real processes. A device ran for a while as a second user, who had not been given the anchor. It voted and was paused.
Back as the first user with an empty directory, it was warm within six seconds, with neither its votes nor its pause.

## Cause

A node that cannot use its anchor deletes it, so that it cannot come back out of date. A failure to delete it was ignored, on the ground that another user's file never counts. It does count for that other user.

## Fix

The node does not start unless the file is gone, and its message says what to do.

## Cost

Any user of the machine can keep a signer from starting, by making that file while the signer has none. Root then deletes it. A second user that has a `/dev/shm` of its own, as in a container, cannot see the anchor,
so the threat model still counts a key that returns within the hour as a liar.

We left the founding mark as it is. Another user's mark also stays behind, but `keygen` and the service often run as different users, and a mark founds nothing once any peer or Basalt shows a seal or a payout.

## Tests

`a_node_does_without_an_anchor_only_once_the_old_one_is_gone`, in `crates/node/src/record/anchor.rs`.

With the fix taken out, the tests of the fault failed. The run that first showed it now passes on real processes.

[A deleted anchor](deleted-anchor-frees-the-key.md) is a sibling.
