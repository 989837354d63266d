# Joint forwards outside halts

## The problem

Two bugs had one cause: outside a halt, a payment could reach the vault only through its own set's address.
That needs a sweep, which [an almost empty reserve](bugs/low-reserve-strands-a-deposit.md) cannot pay for. It also needs a connector, and a skipped set's [can retire an older set](bugs/late-handover-retires-a-skipped-set.md).

## The rule

The policy now allows a joint forward for any older set that still forwards, if it lacks a connector or the reserve could not sweep it. Such a forward pays a newer address than the set's own would, so a withheld one is no more dangerous.
Coordinators make no connector while deposits wait at a set that it would retire. `crates/cosign/src/coordinator/routes.rs` has both choices, and the turns.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which skipped sets go jointly? | Only those whose connector would retire a set with waiting deposits. | All of them. A busy set would then share one connector for a week. We did not build that. |
| How do sets share the connector? | One has it at each height, and devices judge evictions by that set's deposits. | First come, first served, as in a halt. By reading, a joint forward needs two rounds and would lose every race. |
| Which heights? | Every third, while the baton's set has deposits too. | Every second. Aged deposits take turns by the same parity, so one kind would never be overdue. |
| Which older set? | One drawn by lot. | The one that has waited longest. If it never signed, it would stop all the others. |
| What does the fee allow for at the baton's address? | The cheapest spend path, and the script after six confirmations. | Always the script, as in a halt. We built that first. It cost 3,479 sat in place of 1,362 in our test, so poorer deposits still waited, and it needed a rule that weighed them against the older set's. |

We had not expected the second half to wait its own 30 s before it tried the script. With every session stalled and a block every 22 s, no joint forward was completed in 30 blocks. Its fee is fixed by then, so it no longer waits.

## Cost

While an older set's deposits go jointly, a third of those to the baton's set wait one block more. A stranger can cause that by paying an old set while the reserve is almost empty. An older set's deposits wait three blocks on average for each such set.
A joint forward needs both sets online. If blocks leave one set's forward out, the next set pays for evicting it, within its deposits' limits.

One hostile device could still ask for the connector, and so retire the older set. At first no device refused that, since their lists of waiting deposits may differ. [They now do](bugs/hostile-connector-retires-a-set.md).
No format changed. The signers of 0.2.0 would refuse such a forward, but peer protocol 6 keeps them apart anyway.

## Tests

`a_payment_to_the_last_set_is_credited_however_small_the_reserve_is` and `a_deposit_that_cannot_pay_yet_outlasts_the_forwards_of_seven_skipped_sets` were expected to fail, and now pass.
The last tests of `crates/cosign/tests/custody/joint.rs` cover the turns, a set that never signs, a poor deposit and the script. Each fails without its rule.

## Attacked independently

A test on real processes let the market leave behind a forward of 100 tiny payments to the baton's set. A payment of 1 BTC to the previous set then waited for over 30 blocks, since a joint forward neither took a [spare connector](spare-connectors.md) nor asked for one.
It now does both. `a_joint_forward_gets_past_a_stale_forward_of_the_batons_set_by_a_spare_connector` failed without that.
