# A recovery asked for a second top-up while the first one's sweep was being buried

## How it showed

An independent tester found it on real processes. A handover [overtook a top-up](43-overtaken-top-up.md), and `larkspur recover` said that the vault was whole. Enough operators accepted the loss for the sweep to be signed, but too few for a seal.
From the block that mined the sweep until its sixth confirmation, the command said that the vault had no reserve, and the nodes that had accepted halted again. Operators who did what it said paid a second reserve, which nobody can take back.

## Cause

A recovery counted the top-up only while it lay at the old address. Once swept, it was income that [is not buried](45-unburied-top-up.md). So for five blocks it counted as neither.
The same happened if a second handover overtook the sweep, because the new UTXO was not buried.

## Fix

A recovery also counts a buried top-up that an unburied block has swept. A reorg of that block would only put it back where it counted before. It counts for no more than that block has brought to the baton's address,
or to another address from which the vault may fetch it. So a stolen top-up stops counting at once, and a new payment still needs six confirmations.

The signing policy is unchanged. Withdrawals wait until the sweep is buried, and nothing is spent against it before.

## Cost

None. No format changed.

## Tests

These are in `crates/cosign/tests/custody/recovery.rs`. The first two fail without the fix, and the third guards against counting too much.

- `nor_is_another_asked_for_while_its_sweep_is_being_buried`
- `nor_if_that_sweep_ends_at_an_address_that_the_baton_has_left`
- `a_top_up_that_is_stolen_stops_counting_at_once_and_the_next_counts_only_once_it_is_buried`

## Checked independently

The first case was run again on real processes, and once more with three reorgs that each undid the sweep. No second top-up was asked for, the nodes that had accepted did not halt again, and withdrawals were paid afterwards.
A stolen top-up and a sweep that a second handover overtakes were only read.
