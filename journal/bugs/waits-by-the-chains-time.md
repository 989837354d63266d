# Waits were counted by the chain's time alone

## How it showed

The runbook admitted that withdrawals were called late while the chain's time lagged. And an independent check of recorded answers saw 20 `ready` statuses with no `delay`, after reorgs and a split, while a withdrawal had been saved for five seconds.

## Cause

A wait was counted from the time in the block that put the withdrawal at depth 12. That is too early while the chain lags, and too late once a reorg above the seal has replaced that block.
By reading, a node with a separate signer could also show its own queue beside its signer's older `delay`. We did not repeat that run, so we do not know which of these it saw.

## Fix

A node that is in sync notes how old each new tip is, and takes that off. It does not if two Basalt blocks have come since the block, which has then really waited.
A wait is also never shorter than the time since the node got its seal. A node that has fewer accepted payments than its signer last reported falls back on its own `delay`.

## Cost

A node that starts while the chain lags counts as before until its next block.

## Tests

`a_block_whose_time_lags_is_new_only_to_a_node_that_was_in_sync_when_it_came` and `a_block_has_waited_since_its_own_seal_whatever_comes_later` test the two new measures. No test stages either on real processes, or the signer's older word.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
