# A member took the chain's lag for censorship

An independent test of the operator's tools started a network three days late, with 40% of the hashrate absent. A member that had never been down withheld its vote. It said that its rigs had won 4,977 blocks, of which 446 were in the chain.

## Cause

A member counts its tickets up to the present, and expects nine tenths of them in the chain. It took the present from the wall clock, while its rigs were still playing the slots of three days before.

## Fix

It counts up to the time that it mines by. That time is never before the tip's, so a member that was down or censored while others mined still counts every ticket that it missed. The fix costs nothing.

## Test

`members_miss_no_block_for_the_slots_that_a_lagging_chain_has_yet_to_reach` failed with that objection before the fix. `pools_that_were_flooded_do_not_vote_even_after_a_restart_and_the_others_do` still passes, and so does the case that first showed it.
