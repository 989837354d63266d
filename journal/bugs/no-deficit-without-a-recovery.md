# `larkspur recover` showed no deficit for a vault that was short

## How it showed

An independent tester found it on real processes. After a recovery, a second deep reorg undid the operators' top-up. The vault was 4 BTC short and paid nobody, but `larkspur recover` said "deficit 0 sat" and "there is nothing to do". A theft gave the same answer.

## Cause

The node computed the deficit only while it had the alarm `credit_undone`, and gave zero otherwise.

## Fix

It computes the deficit for every answer, and the command says what to do about one. The runbook names an undone top-up as a cause of a shortfall.

## Cost

None.

## Tests

`an_operator_is_told_the_deficit_of_a_vault_that_a_theft_has_left_short`, in `crates/larkspur/tests/product/audit.rs`, fails without the fix. The tester's case shows the true deficit.

## Checked independently

The test passes. Nodes were asked ten times a second through handovers, a lapsed election, deep reorgs and recoveries on real processes, and none showed a deficit outside a halt. The figure itself could be wrong in two ways, which are older and now fixed.
It was too high [at a node that had yet to derive an address](44-honest-deposits-counted-as-lost.md#checked-independently), and too low [after a gift to lapsed winners](46-twin-seals.md#checked-independently).
