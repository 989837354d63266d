# The first payout after a halt paid hundreds of times the market

## How it showed

Runs on real processes showed it twice. The first payout after a halt paid 12,558 sat/vB, or 0.04 BTC, in a market of 40.

## Cause

From the second block that leaves a payout out, a coordinator multiplies its bid by four for each block. It counted every block since the payout had entered the mempool, also those in which nobody could sign a replacement.
So the first bid after a halt skipped all the steps, and took the whole allowance. The daily limit still held.

## The fix

A bid is at most four times the usual bid, or four times the rate of the last payout that a block has left out, whichever is more. Signers' rules have not changed.

## Cost

If a payout needs several raises after a halt, each now takes a block, as it does at other times. The first bid after a halt can still be four times the market.

## Tests

`a_payout_that_waited_through_a_halt_is_raised_only_once`, in `crates/cosign/tests/custody/prices.rs`, stops signing for ten blocks in a market of 40 sat/vB. Before the fix its payout paid 3,715. The runs that first showed the bug were not repeated.

## Checked independently

On real processes, miners took 50 sat/vB while the estimate said 2. The payout was raised fourfold from the second block on, and the fifth block mined it.

**The fix as it first stood let a recipient stop those raises for nothing.** It spent its output so that the payout's chunk paid 20 sat/vB. The bid was limited by the payout's own rate of 2.2, but compared with the chunk's, so no raise seemed to be needed.
In both of two runs, 20 blocks left the payout out, and the withdrawal showed no delay. The build from before the fix had it mined in the fifth block. In a third run another withdrawal replaced the payout, and so ended the wait.

The limit now follows the chunk's rate if that is higher, since the block has turned that down. `a_child_that_pays_more_but_too_little_does_not_stop_those_bumps` failed before that repair.
