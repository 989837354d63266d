# The loss from a deep reorg, and a deposit that hides part of it

A review of known limits listed both.

## A stuck deposit counts as repaid

An undone deposit that is mined again at one of the last seven addresses is taken off the loss, since its sweep will repay the advance. If that address's signers are gone, it never does. The figures are too low until the address stops forwarding.

We built the strict rule, by which a deposit counts only once it is swept. The marked test passed, but `nor_is_it_lost_once_the_baton_has_skipped_that_address` failed: an honest deposit of 3 BTC counted as lost.
A short vault funds no sweep, so [operators would pay for money that the vault has](44-honest-deposits-counted-as-lost.md), and withdrawals would wait for them. That takes only the reorg, while this bug also takes a lost quorum, so we took it out.

The two cases look the same on both chains, and the loss enters every payout, so it cannot depend on whom a node hears. A time limit would stop emergency payouts after a long outage of sound signers.

### The fix

Our mistake was to have one figure for two jobs. Payouts keep the loss that they had, and operators are now told another. It counts a deposit as lost once its address has held a fee output for 18 blocks that would pay for its sweep by the script.
An empty reserve and a dear market leave no such output, and a halt's blocks do not count. `stuck` says how much that is. Before then, and so during the halt, `unswept` says how much more is at stake.

Signers that are away for three hours therefore look gone, and the command says to ask them before paying. A node that restarts between the halt's end and the sweep may call a deposit stuck for that time.
`/vault` still counts the UTXO as held, like any other that is frozen.

`an_undone_deposit_counts_as_lost_while_it_is_stuck_at_an_address_whose_signers_are_gone` was expected to fail. It now reads the operators' figures, and passes. `a_stuck_deposit_holds_up_no_withdrawal_and_counts_again_once_its_signers_return` guards the payouts.

### `/vault` and the audit

No rule reads those two, so we gave them the operators' figure as well. The marked test passed, as did two new ones of the audit.

An independent attack on that change then ran an honest recovery on real processes. A reorg had undone the sweep of a deposit of 50 BTC, and the halt lasted 25 blocks. Until the sweep was mined again, a restarted node showed no reserve, and the audit said that 40 BTC were missing.
Only a running node remembers when its halt ended, so both took the halt for the signers' silence. We had foreseen that gap, and wrongly thought it rare. It needs no lost quorum, so it is worse than the bug, and we undid the change.

The chain might supply that time. But the block of a rewind can be made long before operators let it be sealed, and we have not shown that every node and the audit would find the same first seal above it. We did not build that.

`the_balance_sheet_counts_a_stuck_deposit_as_lost_too` had read the payouts' figure, which must not change. It now reads the two reserves that `/vault` shows.

### The second attempt

The harm of the first was that a guess about silent signers became a debt and a verdict. Now `stuck` is a figure of its own, which comes off the reserve and nothing else. `owed` stays as it is, and the audit passes with a warning, so a wrong guess calls no vault short.
A node stores the last height of its halt, so a restart no longer changes its answer, or that of `recover`. The audit, and a node that missed the halt, still count the halt's blocks. They show too small a reserve, with the difference as `stuck`, until the sweep is mined.

We also thought of counting from the first payout that relies on a block above the rewind, which both chains show. An idle vault may make none for an epoch, and would count the deposit as reserve for that long.

The marked test passes. `a_long_halt_does_not_make_a_deposit_stuck_even_at_a_node_that_has_restarted` and `a_stuck_deposit_that_exceeds_the_reserve_does_not_make_the_vault_short` guard against the first attempt's two faults.

## The depositor keeps the money

This has no fix. Whatever the number of confirmations, the account can withdraw a sealed credit, and a saved withdrawal must be paid. A deeper reorg then removes the deposit, and somebody else has to make it good.
Taking back what is left in the account would break the promise that a saved deposit stays saved, and an attacker would leave nothing there. An account that repays a stranger's undone deposit from its next one gives up only what that stranger gave it.

We later built two cures as rules of the chain, with the check of the supply switched off, and ran them on the custody bench. We kept neither.

| Cure | What it did |
|---|---|
| A rewind takes what it can from the account's balance. | Both marked tests passed, since their account still has the money. Nine tests of undone deposits failed, because no advance was left. It takes back a sealed credit, which promise 57 forbids, and gains nothing once that is withdrawn. |
| Only a credit of the very output that was undone repays the advance. | The second marked test passed, and three others failed. A payment that is forwarded again has a new output, so it no longer repaid anything, and its account got it twice. |

Matching by the payment and not by its forward would still pay twice a sender who bumps the fee on the new branch. More confirmations for large deposits would break the promise of a credit at six, and only move the depth.

The marked tests are `a_deposit_that_its_sender_takes_back_in_a_deep_reorg_costs_the_reserve_nothing` and `an_accounts_next_deposit_does_not_pay_for_one_that_a_stranger_took_back`.

## Some answers never come back

If every disk and every Basalt server has lost an undone forward, [nodes stay unsure](32-saved-deposit-after-recovery.md) which payments it saved.

We built the only cure that we see, by which a node stops doubting once its server lacks the block. `nodes_answer_again_after_every_disk_and_every_server_has_lost_an_undone_forward` passed.
But `a_node_whose_basalt_server_lacks_an_undone_forward_knows_that_it_cannot_deny_a_deposit` failed: the node was then sure, and knew nothing of a saved deposit. A longer wait would end in the same wrong answer, so the first test is expected to fail.

The sealed blocks cannot settle it. They hold the forward's txid and an account's total, so of two equal payments they do not show which it took.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
