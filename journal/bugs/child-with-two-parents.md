# A child with two parents stopped all payouts at Bitcoin Core 30

## How it showed

An independent test of payouts had a recipient spend its pending payment together with a stuck transaction of 20 kvB, and pay about the market for both. The market rose from 5 to 8 sat/vB. With Core 30's answers nobody was paid for 20 blocks, and no alarm was raised.

## Cause

Core 30 reports no chunks, so we worked a rate out from the totals of the descendants. Those leave out a descendant's other parents, and a package of 5 sat/vB passed for 200. The payout never looked underpaid, and a replacement was thought to need 200 sat/vB on all its bytes.

## Fix

Without chunks, a transaction's rate is its own, or that of its ancestors with it if that is lower. A replacement pays the descendants' fees and beats that rate, which is what Core 30 asks. Payouts, sweeps and forwards all read this one figure.

We thought of reading each child's own entry, whose ancestors give the true lift. That costs a round trip for each poll, and only saves the cost below.

The other figures that we take from an entry are its size, its base fee, its height, and the count, size and fees of its descendants. Each is used as Core's help for releases up to 24 defines it. We had no copy of the help of 30 or 31 to check the fields of chunks against.

**Cost.** At Core 30, a payout that a child has lifted over a rising market is replaced although it would have been mined. That pays the child's fee again, within the allowance.

## Tests

`without_chunks_a_poor_parent_holds_its_child_back_and_no_child_lifts_its_parent` asserted the lift before, and is turned round. `a_child_that_also_pays_for_another_parent_holds_nothing_up_at_bitcoin_core_30` and the simulation's `with_bitcoin_core_30_and_children_that_have_other_parents` play the story.
