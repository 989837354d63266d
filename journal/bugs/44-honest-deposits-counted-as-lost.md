# Bug 44: one double-spent deposit made operators pay for honest ones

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

## Joint forwards

That left one case. A payment to a *deposit address* of the new set could not be forwarded while the handover that made its connector was undone. Basalt usually mines that handover again. If it did not, the payment counted as lost, the top-up
had to cover it, and that much ended in the reserve.

During a halt, the payments to a set that has no connector now go into a forward of the set that holds the baton (`crates/cosign/src/tx/joint.rs`). It spends that set's connector and pays that set's address, and both sets sign it.
The deposits pay its fee, the operators do nothing, and no payout is signed.

It needs no new rule for safety. The books read it as any forward, and it is void once that connector is spent, which is before the set that it pays is safe to forget. Nor does it need signers that the vault could do without, since only the baton's set can sign the next payout.

We had expected a second signing protocol. But the coordinator simply has the same transaction signed twice, once by each set, and keeps each set's witnesses for its own inputs. Three details make that work.

- **The transaction does not depend on the spend paths.** Its fee allows for the connector's script, and its lock time for each emergency leaf that is open. The second set can so fall back on any path.
- **Each proposal has its own name.** The same devices sit in both sets, and by txid alone a late answer for the first would count as a bad one for the second.
- **Each payment's sequence names its set.** A signature by the key path does not show whose it is, and the audit would have listed the wrong signers. The audit, the oracle and the checker all read it.

The attack that broke [the paid connector](#a-connector-that-the-operators-pay-for) fails here, whether the devices keep the forward back or a second reorg undoes it. By the time either set is safe to forget, Basalt rejects the forward, and the payment is still its owner's.

We did not build the other design, a forward of the old set that also makes the new set's connector. It could be kept back together with the new set's forward, so no later set could be safe to forget while the old connector was unspent. Someone would also have to pay for it.

## The founders' connector

That still left one case. The first set got its connector from the network's first payout. If a reorg undid that, and Basalt did not mine it again, no set had a connector, and every undone payment to a deposit address counted as lost.

The transaction that funds the vault now makes the first connector. It is the output after the baton, and `larkspur genesis` always makes it. Every payout leaves its new address with a connector, so the baton's set now always has one.
The attack on [a paid connector](#a-connector-that-the-operators-pay-for) needs a reorg that hides it from the books, and no reorg can undo the block that genesis names and leave a network.

Founders pay 330 sat more. A genesis file that was made in another way may lack that output, as those of the lab and the simulation do, and its first set then waits for a payout as before.

## The cures that failed

**We built two cures, and took both out again.** In the first, halted signers could sign a handover that paid nobody, with a fee of at most 100,000 sat. The marked test then passed: the handover was mined, the payment was forwarded, and the loss fell from 1 BTC to 4,285 sat.
But the handover took all 100,000 sat from a vault that was 0.95 BTC short, before any operator had agreed, and nothing in the vault stood behind that fee. Signers cannot see from the two chains that such a payment exists, so they would pay it after any
double-spent deposit that fell with a handover. That breaks two guarantees, that fees never come from what users are owed and that no payout is signed until both layers resume. The bug costs operators a top-up that stays in the reserve, and no user anything, so we kept the bug.
The payout that [fetches a top-up](43-overtaken-top-up.md) is no precedent, because it comes after the operators' consent and is covered by a UTXO that the vault already has.

The other cures fail for these reasons, and we did not build them.

- **Send the undone handover again.** In the test Basalt has it in its mempool all along, and does not mine it because the market has risen. It is also invalid if it spent the deposit that was double-spent. Where it helps, anyone can do it.
- **Count the payment where it lies.** Its owner could then reclaim it and keep the advance, and a short vault would have paid withdrawals.
- **Forward it without a connector.** Such a forward could be kept back until its set is safe to forget, and would then pay deleted keys.

### A connector that the operators pay for

**What we built.** Anyone could pay 330 sat to the new address. Once that UTXO was buried, halted signers found it with the deposits ahead of the baton, and used it as the connector. The handover's rescan no longer took such a forward for a theft.
That was about 30 lines of custody, and no format changed. We did not change the audit or the judges, and ran neither the simulation nor real processes.

**What happened.** The marked test passed, with that payment added and two more blocks. The loss fell from 1 BTC to 5,085 sat. No payout was signed, and the vault paid nothing. The other 405 tests of custody passed.

We then had the devices keep such a forward back, and censor all others, until its set was safe to forget. That alone did no harm. The books adopted the UTXO at the handover and swept it, which made the forward invalid.

But then we let a second reorg, six deep, undo the payment of 330 sat, and kept that out of the blocks too. The books never saw it. Ten handovers and 2,100 blocks later the set was safe to forget, and its address was empty.
Basalt then mined the payment and the forward, and **0.9999 BTC arrived at keys that could have been deleted.** Its owner could have reclaimed it until then. The bug loses no user anything, so we kept the bug.

By our reasoning, no choice of UTXO repairs this. A true connector that is undone can never come back once a rival payout is buried. Without the handover, the vault has made no UTXO at the new set's addresses.
Nothing that the vault spends conflicts with an undone payment there, so its sender can have it mined at any time. So any safe forward needs a signature of the old set as well. The [patch](../prototypes/bug44-paid-connector.patch) is kept, with that attack.

## Cost

A halt no longer means that no signature at all is made. The owner of an undone payment is charged for its second forward, within its address's limit, and that much stays advanced. After a loss, nodes fetch a few
blocks again at each handover.

Joint forwards take the peer protocol to version 4. One pays for a connector by the script, some 700 vB, even if the key path signs. A payment whose limit cannot pay its share of that still counts as lost.
It takes the baton's set's connector, so in each block either that set's own payments or one other set's come in. A new payment of an account with an advance may go to the baton's address, and not to the set that its owner paid.

## Tests

- `operators_need_not_pay_for_a_deposit_whose_forward_was_undone`, in `testing/sim/tests/network/recovery.rs`, is the case that showed it, and fails without the fix.
- `a_deposit_to_the_address_of_an_undone_handover_is_not_lost_while_the_baton_is_on_its_way_back`, in `crates/cosign/tests/custody/recovery.rs`, fails without it too. It replaces a test that expected the loss.
- `a_halted_vault_leaves_a_bystanders_payment_where_its_owner_can_reclaim_it` broke a first version, which forwarded everything.
- `a_payment_to_a_deposit_address_behind_an_undone_handover_is_not_lost_either` fails without joint forwards. So does `nor_for_one_whose_sets_connector_was_undone_with_it` in the simulation.
- `crates/cosign/tests/custody/joint.rs` has them signed by each kind of spend path, and attacks them. `a_payment_is_not_lost_although_the_reorg_has_undone_the_networks_first_payout` was expected to fail. Its vault is now founded with a connector, and it fails unless the books take that for one.
  `the_block_that_funds_the_vault_gives_it_its_first_connector` checks what `larkspur genesis` writes.
- On real processes, a reorg 26 deep undid a handover and the forward of 1 BTC, and the market rose. A joint forward was mined, 4,807 sat stayed advanced, and the network resumed with no top-up. That scenario is not in the suite.
- In another such run, a reorg 27 deep undid the first payout, the handovers since and the forward of 9 BTC. A joint forward spent the founders' connector, and the network resumed with no top-up.

## Checked independently

This was before joint forwards. Two things broke, and both are fixed.

- **The deposit counted as lost again if the baton skipped its address.** That happens when the first seal after the halt seats another set. A skipped address has no connector, so once the handover was buried
  the loss rose from nothing to 3 BTC, and the short vault could not fund the sweep. A deposit now counts at any address that forwards, which is never one that was safe to forget. The test is `nor_is_it_lost_once_the_baton_has_skipped_that_address`.
- **The loss depended on when a node had started,** because it kept the deposit fee of that time. Signers could then have built different payouts. The test is `a_restart_does_not_change_what_such_a_deposit_takes_off_the_loss`.

The checker was more lenient than the nodes: it also counted a deposit to a set that was elected and never took office. It no longer does, and a planted test covers each case of the rule.

A second check attacked joint forwards. By reading, neither set's signatures are of use for anything else, no terms cause a panic, and the oracle and the checker hold each input to a quorum as before. On real processes, a reorg 24 deep undid
a handover past a lapsed election and two more after it, with 113 credits of 83 BTC, and a device was wiped during the halt. Joint forwards brought the payments back, 33,036 sat stayed advanced, and the network resumed with no top-up.
The oracle and `larkspur audit --signers` passed that run. The tests above pass. Two things broke, and both are fixed.

- **A node that had lost its disk asked for a top-up that was not needed.** It waited until it had read the deposits behind an undone handover, but not until it had derived their address. With derivations that took 10 s longer, two wiped nodes each
  showed a deficit of 6 BTC and the address to pay, for 5 s. At the usual speed the derivation ended first. A node now gives no answer until then, and the same run showed no such deficit. `/v1/vault` did not even wait for the reading, and now waits for both.
  The tests are `nor_does_one_with_an_empty_disk_until_it_has_derived_that_address` and `nor_does_it_show_a_balance_sheet_before_then`.
- **Thieves could have the audit list an honest set among the signers of their theft.** They added an input of their own by the key path, and named that set in its sequence. The audit now believes a sequence only in a forward that takes nothing
  from the vault and credits all its payments. There it has no choice, since Basalt does not show whose a deposit address is. The test is `thieves_cannot_have_another_set_listed_by_naming_it_in_a_sequence`.

By reading, an account with an advance can keep another set's payments from the one connector, with twice as many payments of its own in each block. It pays for each of them.

A third check attacked those two repairs and the founders' connector. On real processes, a vault that was founded with it passed the audit at genesis, after a forward, and after a reorg that undid a handover and a forward of 20 BTC.
A joint forward brought that payment back with one device down, and the network resumed with no top-up. With the default limit of 4,096 sat and a market of 25 sat/vB it still counted as lost, as [the cost](#cost) says.
That reorg left the first payout alone. The waits for a derivation and a reading were only read. By reading, the changed tests and judges are as strict as before, except that the judges let the founders' connector stay like any other.
The list of signers [broke in two ways](audit-cannot-place-an-input.md), and both are fixed.

A reading suggested that a second deep reorg could make a node show too high a deficit for a moment, before it starts to look for such deposits again. It cannot, since the node is then still behind Basalt's tip and shows nothing.
`nor_does_one_whose_reading_a_second_deep_reorg_has_undone` checks that after every event.
