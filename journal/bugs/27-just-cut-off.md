# Bug 27: a node that had just been cut off denied what another had called saved

## How it showed

For up to 8 s after its links went silent, a node said `recorded` or `not_found` of a withdrawal that another node had called saved. The documents allowed it, and so did the checker.

## Cause

Answers rested on a lease, which said that there had been no newer seal some seconds ago. Seals do not wait for leases to end.

## Fix

A node holds a *roll call* after a call arrives and before it answers (`replica/src/sync/roll_call.rs`), as Raft does with its read index. Eight devices sign a new challenge with their newest seal
and their open precommit, and the node answers once its chain has reached those. Nodes that are not connected to a device ask a peer, and each node merges the challenges that wait into one Merkle tree.

Eight is the most that the emergency allows, and includes four signers of every seal. After the deadline the node need only hold the seals of five of them, so that a survivor with an open precommit does not silence everyone.
Basalt can then save withdrawals too, so the node also asks its Basalt server for the tip, and reads up to it.

`/v1/status` says `ready` only after a roll call. A request is taken without one, but is refused for its balance or its nonce only after one. The checker's allowances of 2 s and 10 s are gone.

## Cost

A call takes one more round trip at a device, two at a node that is connected to one, and one more for each further hop. A node's roll calls are at least 10 ms apart, and 40 ms while one is under way.
Each costs every device a signature, and every node on the way eight checks. An idle node holds one every 4 s.

In the simulation, with links of up to 5 ms and four of 15 devices dead, the median call took 7 ms at a device and 13 ms at a member. With links of up to 50 ms, 48 nodes that all asked at once
had their answers within 0.9 s, ten hops out. We have not measured it with 1,000 nodes.

Before a deadline, answers need eight devices where six used to do. A node that has just been cut off takes 3 s to say `not_ready`. The peer protocol is version 2.

## Tests

`a_node_that_has_just_been_cut_off_does_not_deny_what_another_has_called_saved`, `every_node_answers_within_a_few_round_trips_while_four_devices_are_dead_and_strangers_promise_leases` and
`nodes_that_are_many_slow_hops_from_the_devices_all_answer_at_once`, all in `sim/tests/network/leases.rs`. On real processes, `nodes_that_have_just_been_cut_off_together_do_not_deny_a_saved_withdrawal`.

## Checked independently

We read every route for an answer that comes without a roll call. One was wrong: a new event stream began with the status that all streams share, which could be 100 ms older than an answer that the same node
had just given. It now skips a status from before its own roll call. The test is `a_stream_does_not_open_with_a_status_older_than_one_that_its_node_has_given`, on real nodes.

A second check found that later `status` events, the lists of blocks and seals, and whatever Basalt makes final could still go back. [Those are fixed too](final-at-one-node-only.md).

With a lease in place of the roll call, the first of the tests above fails, and so does the one on real processes.
