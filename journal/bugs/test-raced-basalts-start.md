# A test of the wallet raced the start of Basalt

## How it showed

`the_wallet_waits_for_a_node_that_is_not_ready_to_give_an_address_or_to_reclaim` failed once on a busy machine. The wallet's log said that Basalt had not answered.

## Cause

The fault was the test's. Its network started Basalt's process and did not wait for it to listen. `wallet reclaim` asks Basalt for a fee rate before it asks the node, and rightly ends with an error if there is no server. It then never printed the line that the test waited for.

## Fix

`Network::founded` waits until Basalt answers. The test's steps, limits and assertions are unchanged.

## Tests

The test itself.
