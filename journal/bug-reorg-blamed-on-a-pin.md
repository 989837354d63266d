# Bug: a reorg was blamed on a recipient's pin

## How it showed

An independent test of recorded answers reorganized two blocks that each held a payout. The status then said that a recipient had pinned the first.

## Cause

Any descendant of the pending payout counted as a pin, and here it was the vault's own next payout.

## Fix

A node stores the payouts of the last 144 blocks that it has seen undone. At first it kept them in memory, and a restart brought the false blame back. If one returns to the mempool, only descendants that come after that count as a pin. This changes what the status says, and no fee.

Following the baton through the mempool would have missed a handover's sweeps. Asking who spends each payment would have added thousands of outputs to every poll during a pin.

## Cost

A node that never saw the payout mined can still call it a pin. The vault still replaces the two payouts by one, so the second withdrawal can be `saved` again for a moment.

## Tests

`two_payouts_that_a_reorg_returns_to_the_mempool_are_not_called_a_pin` and `a_node_that_restarts_after_a_reorg_does_not_call_the_returned_payouts_a_pin` were expected to fail, and now pass. The test beside it shows that a true pin after a reorg is still named.
