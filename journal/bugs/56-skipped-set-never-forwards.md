# Bug 56: a deposit was never forwarded if a reorg made the baton skip its set

## How it showed

A node gave out an address of the set that had just got the baton. A reorg of one block undid that handover, the next set took office, and the new handover skipped the first. The payment stayed `not_forwarded`.

## Cause

A forward spends its set's connector, and only an address that had held the baton got one.

## Fix

The seven newest named addresses all forward, skipped or not. When a deposit waits at a set that has no connector, the coordinator names that set in the terms of the next payout, which makes one. Signers allow it only for those seven.
Such a set is never safe to forget, because an older one still has its connector or has yet to wait out its reclaims. Our first version still counted it as out of use
while it had no coin, which seed 48 of the simulation caught. It is now listed among the sets at risk.

We weighed two other ways. Giving out only addresses whose handover is buried would have sent an hour's deposits each day through a sweep, and would still have failed in a deep reorg. Giving every skipped set a connector would have let one
late handover end the forwarding of every address that had really been given out.

## Cost

A node keeps the addresses of up to six skipped sets, and one that starts with an empty disk derives them. Such a deposit waits one more block, for the connector. A hostile device can have a connector made for each skipped set, which ends the
forwarding of an older set no sooner than `good_for_seconds` said. The terms of a payout have one more field.

## Tests

`an_address_that_a_node_gave_out_is_forwarded_although_a_reorg_makes_the_baton_skip_its_set` in `crates/cosign/tests/custody/forwarding.rs` failed before the fix, and the test after it covers the limit.
The simulation's depositors choose among the sets that forward, so they now pay skipped ones too.

## Checked independently

The books took a skipped set's connector for a fee output, and charged it to the daily limit, against which no signer had checked it. They now treat it like any other connector.
`a_skipped_sets_connector_is_not_taken_for_a_fee_output` failed before that.

By reading, `connector_for` cannot revive a set that is safe to forget. A set loses its connector only to seven newer ones, and is then no longer among the newest seven. While a skipped set is among them,
an older set still has its connector, and no later set is safe to forget. The audit, the oracle and the Python checker know a connector by its amount and its payout, and none asks that its set held the baton.

The simulation still expected forwards only from sets that had held the baton, so it could not have seen this bug. It now follows the new rule, and `a_payment_to_a_set_that_the_baton_skipped_is_forwarded`
takes a skipped set's connector through the oracle's audit.

The lab's depositors had the old rule too (`basalt_scan.rs`). They neither announced nor waited for a payment to a skipped set, and would have waited in vain for one to a set whose connector a skipped set's had displaced. They now follow the new rule, with a unit test for each case.

A second check staged the first case on real processes. `a_payment_to_an_address_whose_set_the_baton_skips_after_a_reorg_is_forwarded` in `crates/larkspur/tests/product/deposit_answers.rs` passes, and it and the
simulation's test fail if no connector is asked for. The test of the limit fails without the limit.
