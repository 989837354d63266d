# The loss from a deep reorg, and a deposit that hides part of it

A review of known limits listed both.

## A stuck deposit counts as repaid

An undone deposit that is mined again at one of the last seven addresses is taken off the loss, since its sweep will repay the advance. If that address's signers are gone, it never does. The figures are too low until the address stops forwarding.

We built the strict rule, by which a deposit counts only once it is swept. The marked test passed, but `nor_is_it_lost_once_the_baton_has_skipped_that_address` failed: an honest deposit of 3 BTC counted as lost.
A short vault funds no sweep, so [operators would pay for money that the vault has](bug-44-honest-deposits-counted-as-lost.md), and withdrawals would wait for them. That takes only the reorg, while this bug also takes a lost quorum, so we took it out.

The two cases look the same on both chains, and the loss enters every payout, so it cannot depend on whom a node hears. A time limit would stop emergency payouts after a long outage of sound signers.

### The fix

Our mistake was to have one figure for two jobs. Payouts keep the loss that they had, and operators are now told another. It counts a deposit as lost once its address has held a fee output for 18 blocks that would pay for its sweep by the script.
An empty reserve and a dear market leave no such output, and a halt's blocks do not count. `stuck` says how much that is. Before then, and so during the halt, `unswept` says how much more is at stake.

Signers that are away for three hours therefore look gone, and the command says to ask them before paying. A node that restarts between the halt's end and the sweep may call a deposit stuck for that time.
`/vault` still counts the UTXO as held, like any other that is frozen.

`an_undone_deposit_counts_as_lost_while_it_is_stuck_at_an_address_whose_signers_are_gone` was expected to fail. It now reads the operators' figures, and passes. `a_stuck_deposit_holds_up_no_withdrawal_and_counts_again_once_its_signers_return` guards the payouts.

## The depositor keeps the money

This has no fix. Whatever the number of confirmations, the account can withdraw a sealed credit, and a saved withdrawal must be paid. A deeper reorg then removes the deposit, and somebody else has to make it good.
Taking back what is left in the account would break the promise that a saved deposit stays saved, and an attacker would leave nothing there. An account that repays a stranger's undone deposit from its next one gives up only what that stranger gave it.
