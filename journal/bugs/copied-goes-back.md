# `copied` went from true to false at a wiped node

## How it showed

An independent check of clients' records under faults saw it once. Our test then showed it on real processes, for a batch's `watched` too.

## Cause

Both flags said whether this node had derived the address, and a node answers while it derives the sealed watches.

## Fix

A node says false only if no watch that waits to be derived names the address. Otherwise it waits up to 2 s, and answers `not_ready`.

We could have answered true, since the watch is sealed. But a client that pays at once would then be told that its unconfirmed payment is unknown. A second table of sealed ranges would have made the search exact, and doubled the writes for each watch.

## Cost

The search reads up to 512 waiting watches of that epoch. While more wait, as just after a wipe, the node gives out no address of it. A call for one address of a new, large watch gets `not_ready` until that address is derived.

## What we got wrong

We first held a batch to the same rule at every node. A buyer polls `watched`, and a case with 4.4 million addresses then got no answer for 40 s. A batch's flag speaks only for its node, so it is now refused only until that node has first read all sealed watches.
`a_node_goes_on_giving_a_batch_while_it_derives_its_new_watch` shows it.

An independent attack then queued 600 small watches behind a million addresses. The search gave up at 512, and no account got a new address for half a minute. A node that has once derived all watches now lists the later ones in memory, and searches those.
The test is `a_long_queue_of_watches_to_derive_leaves_a_node_sure_of_every_other_address`. It fails without the fix.

That list had a fault, which a further attack found. A watch was bought ahead, and a node was paused while its set took office. The node took its old finding that nothing was pending for one about the new office, and said `copied: false` until it had derived the watch.
The list now speaks only for the epochs that were searched, and so does the lookup of an address. `a_node_does_not_deny_a_watch_that_was_bought_ahead_while_it_derives_that_for_the_new_office` failed before.

## Test

`an_address_stays_copied_and_its_batch_watched_at_a_node_with_an_empty_disk` fails without the fix.
