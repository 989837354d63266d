# Two refused deposits got the others blamed in turn

An independent review suspected it from reading. In a test with two refused deposits among 64, none of the other 62 had arrived after 14 blocks.

## Cause

[The search](../refusals.md#finding-the-input) sends half of the suspects together with all other deposits. If one of those others is refused too, so is every half, and the search ends at an innocent deposit.

## Fix

A forward that is refused although it leaves out a culprit shows that more than one is to blame. From then on the search sets the other deposits aside while it halves. With one refused deposit nothing changes.

**Cost.** Those that are set aside wait until the next culprit is found, which can take a block for each halving. The 62 took 20 blocks, of 22 s each, in which the pauses allow only three tries.

## Test

`two_refused_deposits_among_many_do_not_get_all_the_others_blamed_in_turn` in `custody/refused.rs`
