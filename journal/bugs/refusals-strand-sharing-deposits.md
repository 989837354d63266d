# After a spell of failed broadcasts, deposits that must share a forward got none

An independent test of deposits found it in release 0.4.0.

## How it showed

At 200 sat/vB, four deposits could pay for a forward together, and no two of them could. For 40 s every Basalt server answered a broadcast with HTTP 503. Thirty blocks after that had ended, the deposits still had no forward.

## Cause

Basalt does not say which input it dislikes, so a coordinator halves the deposits of a refused forward. It took a failed call for a refusal. And the half that it then tried could not pay, so nothing was built, although only a broadcast could end the search.

## Fix

A call that failed is no refusal any more, since the client now tells the two apart. But a server can also refuse everything for a while, so the search itself had to be mended.

Our first fix left out ever fewer suspects, until the rest could pay. The new test then failed in another way. When the spell ended, a forward of three was accepted, and the fourth deposit could never pay alone. Any search that pauses between its steps does that, whenever the server recovers during a pause.

So each round now begins with all the deposits, and the smaller forward follows its refusal at once, in the same pass. An innocent deposit is left out only if the server recovers within that one round of signing. A round costs up to three signatures where it cost one, and the tests' bound of 60 a minute still holds. A joint forward waits for the next pass instead, since its two halves are separate batches.

## Test

`deposits_that_can_pay_only_together_come_in_after_such_a_spell` in `custody/refused.rs`.
