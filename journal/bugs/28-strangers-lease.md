# Bug 28: a stranger with no key kept a node answering from the past

## How it showed

A stranger connected to a cut-off or restarted node under two names, and sent each of its statuses back with a whole lease. The node then answered from its old chain for as long as the stranger liked.

## Cause

A lease was any peer's unsigned word.

## Fix

A node now has a lease only after a [roll call](27-just-cut-off.md) of its own, in which devices sign a challenge that nobody else could have guessed. A peer's claim to have a lease
only makes it worth asking. One that does not deliver goes to the back of the line.

## Cost

Strangers can still delay a node's answers, by about 1.5 s.

## Tests

The tests with `stranger` in their names in `sim/tests/network/leases.rs`, `a_roll_call_needs_the_words_of_eight_devices_in_office_on_its_own_challenge_and_no_seal_beyond_ours` in `replica`,
and on real processes `a_stranger_with_no_key_cannot_keep_a_cut_off_node_answering`.

## Checked independently

We found no way to a false answer, but two by which a stranger kept a node from answering at all, for as long as it liked, although an honest peer was connected. It could slow its answers by degrees,
so that it was never late. Or it could keep coming back under new names, which had never been late either. Once a roll call has been open for 1.5 s, a node now also asks every peer that claims a lease and that it
has not asked lately. The two tests are in `replica`, and their names end in `cannot_keep_a_node_from_asking_an_honest_peer`.

A second check **broke** that repair, in which "lately" meant 8 s. A crowd of strangers who had each just answered could take turns at keeping silent. The honest peer was then asked once in 8 s. A call waited for 6.8 s, and a node gives up on it after 3 s.
It now means 1.5 s, so a stuck node asks each peer at most that often. A node also took itself to be stuck over one lost roll call that later ones had overtaken, and asked all its peers for nothing. The tests are
`nor_can_a_crowd_of_strangers_…` and `a_roll_call_that_a_later_one_has_overtaken_…`, and both fail without the change. We have not tried it with 1,000 nodes.

When a peer's claim was again made enough for a lease, the test on real processes failed, and so did three of the five in the simulation. The two that still passed are those in which
Basalt or the count of devices gives the stranger away.

A third check read the 1.5 s rule and found no way round it. An honest peer that was asked less than 1.5 s ago has answered, and the node is then not stuck. A stranger can still make every call take up to 1.5 s.
