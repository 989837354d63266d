# Bug: a late first start halved the public notice

## How it showed

An independent test of the operator's tools first started a network two minutes after its `start_ms`. An amendment with a delay of 60 s came into force after 30 s. The documents admitted the same after an outage of all producers.

## Cause

The delay is counted in slots, and producers that are behind go through slots at double speed. A change's notice was short by as much as the chain lagged when it was approved.

## Fix

A node signs no approval, of a device or of an amendment, while its tip is more than 10 s old by its clock. That is the skew which blocks are allowed. Slots never run ahead of the clocks, so a later outage cannot shorten the delay. Both layers must approve, so either one's honest signers are enough, and the rules of consensus are unchanged.

We also considered letting producers jump to the present at a first start. A producer with an empty disk cannot tell a first start from its own loss, and would skip the others' tickets, so we did not try it.

## Cost

Approvals wait for as long as the chain lags. A signer whose clock is more than 10 s ahead approves nothing. The notice can still be short by those 10 s, plus the time for which a signed approval waits for a block if all producers stop just then. If the producers' clocks are slow by over 10 s, nothing is approved until they are put right.

## Tests

We saw `approvals_wait_while_the_chains_time_lags_so_that_the_whole_delay_is_public` fail without the fix, with a notice that was 54 s short. The tester's case waits only 30 s for the approval, so it no longer gets to its verdict. A copy that waits longer, and has twice the delay with the same margin of a tenth, passes, as does its control.
