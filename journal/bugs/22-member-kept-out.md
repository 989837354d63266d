# Bug 22: strangers could keep a member from reconnecting

## How it showed

While strangers from the member's own network called a device a hundred times a second, each with a proof of 4,096 keys, a member that restarted often did not get back within 90 s.

## Cause

A member that reconnects is a stranger until the device's replica has read its proof. That proof waited in the strangers' queue for minutes, and meanwhile each new caller evicted
an unproven peer.

## Fix

A device tells its network thread which signers' keys have room for another peer. When a stranger's message claims one, the network thread checks that one signature at once.
A good one makes the peer a signer, which is never evicted for a stranger and whose waiting messages leave the strangers' queue. A bad one gets the peer banned.

A stream is read up to 64 messages ahead of the one that waits, since a member sends its status before its proof. The peer also stays a signer for 20 s if the replica's next
list lacks it, because that list may have been made before the replica read the proof.

## Cost

A stranger can cause one signature check on the network thread for each handshake. A member can still be evicted in the round trip before its proof arrives, and then dials again
within a second.

## Tests

The case that showed the bug failed in only half of its runs. It passed when we ran it again with the fix, in 30 s for three restarts. Its replacement,
`a_member_that_restarts_gets_back_to_a_device_that_strangers_keep_calling`, uses real sockets and a strangers' queue that never moves, so luck plays no part.

## Checked independently

The fix held against a reading. A proof names the peer that sends it, so a copy is of no use to a stranger. The new test is deterministic, but narrower than the one that it
replaced: it hands the network thread its list of vacant keys, so it does not check the list that a real device makes.
`a_signers_key_is_vacant_until_two_peers_have_proved_it_and_again_once_one_has_left` was added for that, and found the list right.
