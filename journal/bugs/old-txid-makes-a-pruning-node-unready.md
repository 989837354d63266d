# Any client could take a pruning node out of `/readyz`

## How it showed

In an independent test of the connector, a stranger announced an old transaction once a second. From the sixth second a sound node failed `/readyz`, and the client was told to try again.

## Cause

A pruned Bitcoin Core has no index, so the node asked for the transaction in its block, which was gone. Every failed call counted against the server, whoever had caused it. The simulated server hid this, because it kept its index when it played a pruned one.

## Fix

A call for a client's question never counts against a server or the node. If the block is gone, the node takes the transaction's unspent outputs from the UTXO set, which are all that an announcement needs. The simulated server now answers as a pruned Core does, and the simulation's pruned servers also lack old blocks that are asked for by hash.

## Cost

A server that fails only the calls of clients is logged, but no longer shown in `basalt_problem`. An old transaction takes four more round trips, for which the client's quota pays.

## Tests

`a_pruned_server_gives_the_unspent_outputs_of_an_old_transaction` and `a_clients_questions_never_make_the_node_unready` in `basalt-client`.
