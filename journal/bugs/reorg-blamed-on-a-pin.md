# Bug: a reorg was blamed on a recipient's pin

## How it showed

An independent test of recorded answers reorganized two blocks that each held a payout. The status then said that a recipient had pinned the first.

## Cause

Any descendant of the pending payout counted as a pin, and here it was the vault's own next payout.

## Fix

A node stores the payouts of the last 144 blocks that it has seen undone. At first it kept them in memory, and a restart brought the false blame back. If one returns to the mempool, only descendants that come after that count as a pin. This changes what the status says, and no fee.

That left a node that never read the block, such as a wiped one. But signers spend only what is mined, so a pending payout whose baton, fee output or connector is spent in the mempool has been returned by a reorg.
A node now asks about those outputs whenever the payout has descendants. The baton alone would have missed a handover's sweeps, and asking about every payment would have added thousands of outputs to each poll during a pin.

## Cost

A poll takes one more round trip while the payout has descendants, for at most 257 outputs. If only a recipient's child came back with the payout, a node that never read the block calls that a pin, as it does hold the payout.

The vault still replaces the two payouts by one, so the second withdrawal can be `saved` again for a moment.

## Tests

`two_payouts_that_a_reorg_returns_to_the_mempool_are_not_called_a_pin` and `a_node_that_restarts_after_a_reorg_does_not_call_the_returned_payouts_a_pin` were expected to fail, and now pass. The test beside it shows that a true pin after a reorg is still named.
`a_node_that_is_wiped_after_a_reorg_does_not_call_the_returned_payouts_a_pin` was expected to fail too, and `a_node_that_never_read_the_undone_blocks_does_not_call_their_payouts_a_pin` is new. No test returns a handover with its sweeps alone.
