# The audit accused a whole vault after a recovery

## How it showed

An independent tester found it on real processes. A deep reorg undid a handover and a memo deposit of 5 BTC to the new address, and Basalt mined only the deposit again. The nodes rightly put the loss at nothing, and the operators resumed signing.
`larkspur audit`, which the runbook then asks for, failed with "the vault holds 399999267 sat less than Larkspur owes" until the new handover was buried. An operator who believed it would have paid 4 BTC that nobody can take back.

## Cause

[Bug 44's fix](bug-44-honest-deposits-counted-as-lost.md) taught the nodes to look for buried deposits at addresses that the buried baton has yet to reach. The audit was not taught that, so it counted such a deposit's advance as lost.

## Fix

The audit reads those blocks again before it compares the two chains, with the nodes' own code. The books no longer offer a way to compute the loss without that reading.

## Cost

While an account has an advance and a handover is not buried, an audit fetches the blocks since that set's election a second time.

## Tests

`but_not_twice_if_its_deposit_is_buried_at_an_address_whose_handover_was_undone`, in `crates/audit/src/tests.rs`, fails without the fix. It also shows that a deposit with five confirmations does not count. The tester's case passes on real processes.
