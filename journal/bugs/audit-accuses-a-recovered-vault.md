# The audit accused a whole vault after a recovery

## How it showed

An independent tester found it on real processes. A deep reorg undid a handover and a memo deposit of 5 BTC to the new address, and Basalt mined only the deposit again. The nodes rightly put the loss at nothing, and the operators resumed signing.
`larkspur audit`, which the runbook then asks for, failed with "the vault holds 399999267 sat less than Larkspur owes" until the new handover was buried. An operator who believed it would have paid 4 BTC that nobody can take back.

## Cause

[Bug 44's fix](44-honest-deposits-counted-as-lost.md) taught the nodes to look for buried deposits at addresses that the buried baton has yet to reach. The audit was not taught that, so it counted such a deposit's advance as lost.

## Fix

The audit reads those blocks again before it compares the two chains, with the nodes' own code. The books no longer offer a way to compute the loss without that reading.

## Cost

While an account has an advance and a handover is not buried, an audit fetches the blocks since that set's election a second time.

## Tests

`but_not_twice_if_its_deposit_is_buried_at_an_address_whose_handover_was_undone`, in `crates/audit/src/tests.rs`, fails without the fix. It also shows that a deposit with five confirmations does not count. The tester's case passes on real processes.

## Checked independently

The first case was played again on real processes, with 8 BTC, and the audit passed from the first seal after the recovery on. By reading, it reads the same blocks as the nodes, up to the same depth. One thing broke, and is fixed. The deposit counts only if its set has a seating, and the node that is asked can withhold that, or lack it.
The audit then called the vault short, and gave that as a verdict on the history. It is now undecided if the loss explains the shortfall and a set without a seating is after the buried baton's or holds a deposit.
It still gives the amount. So a vault that is truly short after a recovery can be called undecided while an election awaits its seating.
The tests are `nor_is_the_vault_called_short_because_the_node_withholds_that_sets_seating` and `nor_because_it_lacks_the_seating_of_a_set_that_the_baton_has_passed_over`.

A second check read that repair, and found no history that passes because of it. A theft still comes before an undecided shortfall. With `--signers`, a withheld seating [could still get honest signers accused](audit-cannot-place-an-input.md), which is fixed.
