# An open stream never reported a theft that its node heard of late

## How it showed

An independent tester found it on real processes. Only one node still watched an address of a retired set. While it was down, a payment to that address was stolen. It told its peers nine blocks later. They then listed the deposit as `lost`, but a stream that was open all along never sent it.

## Cause

A stream reads only the changes since the last buried block. A payment that a peer tells of gets a row at the present height for that reason, but the row counted only if the payment was unspent.

## Fix

It counts for a stolen payment too. A stream remembers each theft that it has reported, since it can meet one again at any later height.

## Cost

A stream keeps a few hundred bytes for each theft from its account, and is charged for them.

## Tests

`a_theft_that_a_node_hears_of_late_is_among_its_newest_changes`, in custody's `deposit_answers.rs`, and `an_old_theft_that_several_rounds_meet_is_reported_once`, in the node's `deposit_feed.rs`, fail without the fix. The tester's case now holds.

## Checked independently

A tester read the fix, and ran the first case again on real processes. The stream reported the theft once.
