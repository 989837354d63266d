//! What a high market costs the reserve, and what it holds up. Each test asserts what users would want, and most are expected to fail.

use chain::testing::account;
use chain::{BURIED_DEPTH, Params};
use primitives::{Epoch, Sats};

use crate::bench::{Bench, COIN, devices};
use crate::recycling::finish;

#[track_caller]
fn assert_all_is_paid(mut bench: Bench) {
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert!(bench.paid() == bench.requested, "the queue waits: {:?}", bench.delay());
}

#[test]
fn withdrawals_are_paid_while_the_market_is_over_the_cap() {
    let mut bench = Bench::with(&[10 * COIN], 5 * COIN, Params::default());
    bench.set_market(1_100);
    bench.save(&[COIN]);
    assert_all_is_paid(bench);
}

#[test]
fn a_recycle_waits_for_a_market_under_the_cap_unless_a_withdrawal_needs_its_coins() {
    let mut bench = Bench::with(&[COIN; 300], 10 * COIN, Params::default());
    bench.set_market(1_500);
    bench.hand_over();
    let left = bench.coins_at(0).len();
    bench.mine_slowly(2);
    assert_eq!((bench.balance().fee_outputs, bench.coins_at(0).len()), (Sats::ZERO, left));

    bench.save(&[50 * COIN]);
    bench.mine_slowly(4);
    assert_eq!(bench.paid(), bench.requested);
    assert!((100..left).contains(&bench.coins_at(0).len()));

    bench.set_market(5);
    bench.mine_slowly(BURIED_DEPTH);
    assert_eq!(bench.coins_at(0), [0; 0]);
}

#[test]
#[should_panic(expected = "the queue waits: Some(ReserveEmpty")]
fn withdrawals_are_paid_after_a_rise_of_the_market_that_the_reserve_cannot_cover() {
    let mut bench = Bench::with(&[10 * COIN], 10_000, Params::default());
    bench.set_market(100);
    bench.save(&[COIN]);
    assert_all_is_paid(bench);
}

#[test]
#[should_panic(expected = "the queue waits: Some(ReserveEmpty")]
fn withdrawals_are_paid_although_the_first_needs_more_inputs_than_the_reserve_pays_for() {
    let mut bench = Bench::with(&[COIN; 400], 50_000, Params::default());
    bench.save(&[390 * COIN, 50_000]);
    assert_all_is_paid(bench);
}

#[test]
#[should_panic(expected = "the queue waits: Some(AwaitingSweeps")]
fn withdrawals_are_paid_although_the_first_needs_coins_whose_signers_are_gone() {
    let mut bench = Bench::new(&[COIN; 100]);
    bench.unsweepable = Some(Epoch(0));
    bench.hand_over();
    bench.save(&[90 * COIN, 50_000]);
    assert_all_is_paid(bench);
}

/// A few payouts' own bytes cost less than this in these markets.
const OVERHEAD: Sats = Sats(500_000);

#[track_caller]
fn assert_the_rest_costs_the_reserve_nothing(mut bench: Bench) {
    let before = bench.balance().reserve;
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert_eq!(bench.paid(), bench.requested);
    let loss = before.saturating_sub(bench.balance().reserve);
    assert!(loss <= OVERHEAD, "the reserve has paid {loss}");
}

#[test]
#[should_panic(expected = "the reserve has paid")]
fn withdrawals_pay_for_themselves_although_the_market_jumps_once_they_are_recorded() {
    let mut bench = Bench::with(&[10 * COIN], COIN, Params::default());
    bench.mute = devices(0..15);
    bench.save(&[50_000; 100]);
    bench.set_market(500);
    bench.mute.clear();
    assert_the_rest_costs_the_reserve_nothing(bench);
}

#[test]
#[should_panic(expected = "the reserve has paid")]
fn deposits_pay_for_their_sweeps_although_the_market_jumps_once_they_are_credited() {
    let mut bench = Bench::with(&[10 * COIN], COIN, Params::default());
    for _ in 0..5 {
        (0..20).for_each(|_| _ = bench.deposit(0, &account(1), COIN / 100));
        finish(&mut bench);
    }
    bench.set_market(500);
    bench.elect();
    assert_the_rest_costs_the_reserve_nothing(bench);
}

#[test]
#[should_panic(expected = "the reserve has paid")]
fn a_strangers_dust_costs_the_reserve_nothing() {
    let mut bench = Bench::with(&[10 * COIN], COIN, Params::default());
    bench.set_market(100);
    bench.send(&vec![bench.vault(0).output(Sats(330)); 300]);
    bench.mine(1);
    bench.elect();
    assert_the_rest_costs_the_reserve_nothing(bench);
}
