# Bug: after the move to a separate signer, a wipe lost deposit addresses

## How it showed

An independent test of the operator's tools gave out 1,600 addresses, gave the node a separate signer by the runbook, and wiped it once `larkspur_unsealed_deposit_records` was 0. The metric was 0 at once. Nobody then watched 77 of 81 sampled addresses. Before the wipe, the node had answered 404 for an address that it had given out.

## Cause

The move puts the node's store under the signer. The metric and the lookup read only the node's new, empty store. An upgrade from 0.1.0 that adds a signer has the same cause.

## Fix

The signer's bulletin has its count, and says whether it has watches of its own. The metric is the sum of both stores, and is left out while the signer is silent, since 0 is leave to wipe. While the signer has such watches, the node answers `not_ready` in place of 404.

We also considered handing the watches to the node over the link, so that it could answer 200. That needs a new frame, paging and a state for a handover that is half done, for something that happens once in a node's life. We did not build it.

## Cost

Until the moved watches are sealed, at 32 a block, that node cannot say that an address is no deposit address. The dashboard's search for a Taproot recipient waits too. A sighting that both processes hold is counted twice. The node shows a provisional payment that only the signer's store holds once the signer has offered it, like any other node.

## Tests

We saw `a_node_whose_store_went_to_its_signer_counts_its_unsealed_addresses_and_denies_none` fail without the fix, at the metric. The tester's case now passes on real processes, as does its control.
