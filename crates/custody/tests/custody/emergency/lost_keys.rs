//! Funds at an address that has lost the emergency quorum of a layer for good.

use std::collections::BTreeSet;

use bitcoin::{Amount, TxOut};
use chain::testing::account;
use chain::{BURIED_DEPTH, Params, SAVED_DEPTH};
use primitives::{Epoch, Key, Millis, Sats};

use crate::bench::{Bench, COIN, EPOCH_BLOCKS, devices, members};
use crate::recycling::finish;

const DEADLINE: u32 = 10;

fn expect_a_payment_without(lost: BTreeSet<Key>) {
    let params = Params { emergency_delay_blocks: DEADLINE, ..Params::default() };
    let mut bench = Bench::with(&[COIN; 5], COIN / 10, params);
    bench.down = lost;
    bench.record(&[50_000]);

    bench.mine(10 * DEADLINE);
    bench.run(Millis(6_000));
    bench.mine(1);

    assert!(bench.paid() == bench.requested, "the funds are frozen");
}

#[test]
fn funds_are_freed_although_seven_devices_and_three_fifths_of_the_weight_are_lost() {
    expect_a_payment_without(&devices(0..7) | &members(1..4));
}

#[test]
#[should_panic(expected = "the funds are frozen")]
fn funds_are_freed_although_eight_devices_are_lost() {
    expect_a_payment_without(&devices(0..7) | &devices([8]));
}

#[test]
#[should_panic(expected = "the funds are frozen")]
fn funds_are_freed_although_two_thirds_of_the_weight_are_lost() {
    expect_a_payment_without(members([0, 1]));
}

/// The baton has gone from epoch 0 to epoch 2, past winners that never took office. A deposit with a memo then pays `epoch`'s address.
fn expect_a_credit_from(epoch: Epoch, are_its_signers_gone: bool) {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.grow(EPOCH_BLOCKS + SAVED_DEPTH);
    let lapsed = vault::testing::derived(bench.chain.newest_election(bench.chain.tip()).unwrap());
    bench.elect();
    bench.run(Millis(1_000));
    finish(&mut bench);
    bench.unsweepable = are_its_signers_gone.then_some(epoch);

    let vault = if epoch == Epoch(0) { bench.vault(0) } else { lapsed };
    let memo = chain::deposit_memo(&[(account(0).key(), Sats(COIN))]);
    bench.send(&[vault.output(Sats(COIN)), TxOut { value: Amount::ZERO, script_pubkey: memo }]);
    bench.mine_slowly(4 * BURIED_DEPTH);

    assert!(bench.witness().basalt().credits() == 1, "the deposit is never credited");
}

#[test]
fn a_late_deposit_is_credited_while_a_past_set_or_winners_that_never_took_office_still_run() {
    expect_a_credit_from(Epoch(0), false);
    expect_a_credit_from(Epoch(1), false);
}

#[test]
#[should_panic(expected = "the deposit is never credited")]
fn a_late_deposit_is_credited_although_the_past_set_has_left() {
    expect_a_credit_from(Epoch(0), true);
}

#[test]
#[should_panic(expected = "the deposit is never credited")]
fn a_deposit_is_credited_although_it_pays_winners_that_left_without_taking_office() {
    expect_a_credit_from(Epoch(1), true);
}
