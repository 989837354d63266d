# A deposit with a memo lost what it had paid

## How it showed

An independent attack on [the new rules](../whose-deposit.md) found it. A deep reorg undid a handover and a saved deposit to the new address, and Basalt mined the deposit again first. Its final entry and its entry in the feed then had no `paid` and no `fee`.

## Cause

At a handover the books find such a deposit among the new address's coins, without its transaction. That row replaced the earlier one.

## Fix

A row keeps what it knew. A node that knows an undone deposit only from such a row answers `not_ready` until it has the transaction, which every node fetches anyway.

The reverse is left. If the deposit was first mined before its address was named, its `paid` is null, and a deep reorg that undoes it fills that in at every node. No node shows an address for a memo that early.

## Tests

`a_deposit_with_a_memo_keeps_what_it_paid_if_it_is_mined_again_before_the_handover_to_its_address` is in `crates/cosign/tests/custody/attribution.rs`.

It fails if the row does not keep what it knew. The first case now passes on real processes.
