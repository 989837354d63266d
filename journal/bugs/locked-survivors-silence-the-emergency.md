# Locked survivors kept every wallet from the emergency path

## How it showed

In a simulation with an empty queue, seven devices died for good while the other eight precommitted a seal. Twelve Basalt blocks after the deadline, no node answered yet. One withdrawal that was sent without asking anything first ended that.

## Cause

A node cannot answer while the devices have precommits open, since that seal may exist out of its sight. We had accepted this, because an emergency payout settles the block in the end. But a payout needed a withdrawal, and the wallet
asks for a quote and a nonce before it signs one. A withdrawal to Taproot is [not even taken](withdrawal-to-a-missed-address.md) then. Five hostile devices could bring this about, by prevoting and keeping their precommits back.
A single lock can also spread, since every device that restarts takes it on.

## Fix

Signers accept an emergency payout that pays nobody, if no withdrawal waits, its block is not final, and the last payout's block is. An honest coordinator proposes one only while it holds a lock that the payout would end, or [a settlement that a reorg has undone](settled-at-one-node-after-a-reorg.md#the-other-direction).

## Cost

The reserve pays for one payout by the emergency leaf, and nodes answer once it is buried. After a deadline, a hostile coordinator can ask for such a payout each time that the last one's block becomes final. The daily fee limit bounds that like its other waste.
If a withdrawal waits and cannot be paid, nodes stay silent until it can. No format has changed.

## Tests

`nodes_answer_after_the_deadline_although_the_survivors_are_locked_and_nobody_withdraws`, in `sim/tests/network/emergency_answers.rs`, got no answer before the fix. It also requires that there is just one such payout.
`an_emergency_payout_that_pays_nobody_before_the_last_one_has_settled_its_block`, in `cosign/tests/custody/refusing.rs`, pins the signers' rule.

## Checked independently

The rule held. `a_payout_that_only_settles_before_the_deadline_or_from_a_short_vault_or_past_a_withdrawal` shows that signers refuse such a payout in those three cases. The rest is from reading.

- It can leave out only a withdrawal of the last few blocks that it could rely on, like any payout, and it cannot be repeated until its block is final.
- It moves no deadline and does not touch the overdue rule. It hands nothing over, and the count of paid withdrawals stays the same.
- Its fee has the same allowance, share of the reserve and daily limit as any other. What is new is that a hostile device no longer needs even a small withdrawal to spend them.
- The oracle, the checker and the audit have no rule that a payout must do something, so they needed no change. Their limits on fees cover it. The checker was not run on such a payout.
