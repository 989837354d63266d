# Bug 44: one double-spent deposit made operators pay for honest ones

This is fixed but for one case, which the README lists.

## How it showed

In a simulation, one forward carried payments of 10 and 300 BTC. A deep reorg undid it, and the smaller payment was double-spent. The larger one was mined again at its deposit address, but the nodes put the loss
at 310 BTC and waited for a top-up. A deposit with a memo counted as lost in the same way, if the handover to its address had been undone.

## Cause

The loss leaves out only the deposits that the books can see. A payment to a deposit address needs a new forward first, and an address needs a handover. Both waited for the recovery, which waited for the loss to be covered.

## Fix

Signers that an undone credit has halted still sign forwards, but only for accounts that have an advance. Anyone else's payment stays where its owner can reclaim it, in case the vault is never made whole. They sign
no payout and no sweep, and a signature for one that was under way is dropped as before.

While any account has an advance, a node also reads Basalt for buried deposits to the offices that the buried baton has yet to reach (`crates/cosign/src/books/ahead.rs`), and takes them off the loss. That needs no signature.
The Python checker's own sum of the loss has the same rule.

## What is still open

A payment to a *deposit address* of the new set cannot be forwarded while the handover that made its connector is undone. Basalt usually mines that handover again. If it does not, the payment counts as lost, the top-up
must cover it, and that much ends in the reserve. We considered two cures, and built neither.

- **Count the payment where it lies.** Its owner could then reclaim it and keep the advance, and a short vault would have paid withdrawals.
- **Let halted signers sign a handover that pays nobody.** It would take its fee from a vault that is short, and move the baton without any operator's consent. Both are promised not to happen.

## Cost

A halt no longer means that no signature at all is made. The owner of an undone payment is charged for its second forward, within its address's limit, and that much stays advanced. After a loss, nodes fetch a few
blocks again at each handover. No format changed.

## Tests

- `operators_need_not_pay_for_a_deposit_whose_forward_was_undone`, in `testing/sim/tests/network/recovery.rs`, is the case that showed it, and fails without the fix.
- `a_deposit_to_the_address_of_an_undone_handover_is_not_lost_while_the_baton_is_on_its_way_back`, in `crates/cosign/tests/custody/recovery.rs`, fails without it too. It replaces a test that expected the loss.
- `a_halted_vault_leaves_a_bystanders_payment_where_its_owner_can_reclaim_it` broke a first version, which forwarded everything.
- `a_payment_to_a_deposit_address_behind_an_undone_handover_is_not_lost_either` shows the open case, and is marked as expected to fail.

## Checked independently

Two things broke, and both are fixed.

- **The deposit counted as lost again if the baton skipped its address.** That happens when the first seal after the halt seats another set. A skipped address has no connector, so once the handover was buried
  the loss rose from nothing to 3 BTC, and the short vault could not fund the sweep. A deposit now counts at any address that forwards, which is never one that was safe to forget. The test is `nor_is_it_lost_once_the_baton_has_skipped_that_address`.
- **The loss depended on when a node had started,** because it kept the deposit fee of that time. Signers could then have built different payouts. The test is `a_restart_does_not_change_what_such_a_deposit_takes_off_the_loss`.

The checker was more lenient than the nodes: it also counted a deposit to a set that was elected and never took office. It no longer does, and a planted test covers each case of the rule.
