# A joined node said `not_found` of a retired set's address

An independent test of pruning found it by reading. A node that prunes had been mended, and one that only joins had not.

## Cause

A snapshot leaves out the watches of retired sets. The route for an address's owner asked whether the node prunes, and not whether it had joined. An exchange that asked whose an old address was heard that it was nobody's.

## Fix

Once any set has retired, a node that has started from a snapshot answers `pruned` about an address that it does not know.

It could instead derive those watches from the old blocks that it fetches. But that is millions of addresses, and it would still lack their payments, so a list by that address would be short and look whole.

## Cost

Such a node cannot say that a stranger's address is nobody's. An exchange that needs this sets `replay_from_genesis`.

## Tests

`a_joined_node_knows_that_it_lacks_the_addresses_of_a_set_that_had_retired` stages the lack and checks the condition. No test asks the route itself, since a retirement takes over 2,000 Basalt blocks and two more elections on real processes.

A lead said that a node which was stopped for over 1,008 blocks may miss a payment. [An earlier fix](wiped-node-denies-a-reclaimable-payment.md) had ended that, and `a_node_that_was_stopped_for_over_a_week_finds_a_payment_from_its_first_day_away` now shows it.
