# A store straight from release 0.2.0 lacked three repairs

An independent reading of the promises found it. Release 0.3.0 mended three things that 0.2.0 had failed to store. Release 0.4.0 deleted those repairs and their tests to save code, and gave operators a step instead. But what a release has stored must open whole in every later one.

| What 0.2.0 left | Harm | Now |
|---|---|---|
| No record of a deposit that was stolen before its sweep | It was listed as waiting for ever. | The node reads Basalt again, once. |
| No transaction of a payment that a deep reorg had undone | A new node's feed of that account was never ready, if no server had the stale blocks. | Five devices' word stands in for it, as in 0.3.0. |
| One expired epoch's watches, dropped too early | Late payments to those addresses went unseen. | The migration takes them from the blocks again, as in 0.3.0. |

## The theft

Release 0.3.0 kept a second set of books, which read Basalt in the background. Restoring that would have meant a second checker of headers too, since books now take only checked blocks. The follower can already read Basalt again after a deep reorg, and that writes the missing row. So a node that finds a deposit with neither a claim, a credit nor a theft sends its own books back to genesis. It keeps its old tip as the one to reach, so no server can lead it onto a shorter branch meanwhile.

The check runs at each start on a network that 0.2.0 or 0.1.0 founded, and not in the migration. So it also mends a store that 0.4.0 has migrated. Our first version asked for version 1 of the rules, and missed the networks of 0.1.0, whose rules are older still. Its test caught that.

**Cost.** A node with such a theft is not ready until it has read Basalt once more. The check reads each deposit that has no credit.

## What is left

Five hostile devices could name a wrong customer for such an undone payment, if a block has also sealed their false sighting. That needs a reorg six deep under version 1 and the loss of every copy of the transaction. Nodes of 0.4.0 do not answer the question.

A store that 0.4.0 has already migrated does not get the expired epoch back, since it no longer shows which release dropped it. That takes over four million watched addresses, and `reclaim --scan` finds their payments.

## Tests

The three in `custody/tests/custody/old_stores.rs`, and `a_new_node_learns_from_the_devices_whose_an_undone_payment_was_if_nobody_has_its_transaction` in the simulation, are those of 0.3.0. Each failed without its repair.
