# Bug 20: one peer could get a receive window of hundreds of MiB

## How it showed

A peer that answered Yamux's first ping late, sent quickly for a while, and then had others keep the node from reading its stream, made the node buffer hundreds of MiB.

## Cause

Yamux doubles a stream's window whenever half of it is read within two round trips, and the peer decides how long a round trip takes. libp2p's wrapper lets a connection's
windows reach 1 GiB, and each of its settings silently selects an older Yamux. No limit of ours counted what waited in a window.

## Fix

The node drives Yamux itself, with 6 MiB for all the windows of a connection (`transport/muxer.rs`). That alone would still let a crowd hold 6 MiB each, and far more in frames
of one byte, each of which is an allocation. So every frame is charged against the 128 MiB that all peers share, from its header until its stream has read it.

## Cost

A stream's window grows to 2.25 MiB at most, which by arithmetic limits it to about 11 MB/s over a round trip of 200 ms.

## Tests

`a_peer_that_seems_far_away_gets_no_more_than_a_few_mib_of_buffers` runs a real node, and fails with the build before the fix. `what_waits_in_a_window_is_charged_until_it_is_read`
and `frames_of_one_byte_are_charged_for_the_memory_that_they_really_take` test the charge.

## Checked independently

The windows and their charge held against a reading beside Yamux's source. A paused node that woke to find 120 long frames beginning at once grew by 58 MiB.

The older test `unfinished_frames_from_admitted_peers_stay_within_the_budget` was too close to its limit of 256 MiB, with a growth of 158 to 197 MiB in ten runs and up to 227 MiB
in earlier ones. A stream allocated its frame's buffer before the connections that were evicted for it had freed theirs, so the allocator kept both. A stream now waits for that, and
allocates nothing if its own connection was evicted. The growth was then 146 to 158 MiB in 35 runs on an overloaded machine, and the limit is unchanged.
`room_comes_once_the_evicted_have_closed_and_never_to_one_of_them` tests the wait.

That wait was attacked on real processes, since every reader waits while an evicted connection closes. 120 strangers each announced a frame of the largest size, and came back under a new name whenever they were evicted. A device that
no seal could do without went through some 4,400 evictions in one run of ten seconds, had a withdrawal paid in under five, and grew by 152 MiB. The attack is not kept as a test.
