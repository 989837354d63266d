//! What a high market costs the reserve, and what it holds up.

use chain::testing::account;
use chain::{BURIED_DEPTH, Params};
use policy::tx::delay::Delay;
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

/// Withdrawals are paid in order and in full, and fees never come from what users are owed. So only a top-up can end the wait.
#[track_caller]
fn assert_waits_for_a_top_up(mut bench: Bench, why: Delay, top_up: u64) {
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert_eq!((bench.paid(), bench.delay()), (vec![], Some(why)));
    assert!(bench.held() >= bench.balance().owed.0);

    let home = bench.witness().addresses().home().unwrap();
    bench.send(&[home.output(Sats(top_up))]);
    assert_all_is_paid(bench);
}

#[test]
fn a_rise_of_the_market_that_the_reserve_cannot_cover_holds_the_queue_until_a_top_up() {
    let mut bench = Bench::with(&[10 * COIN], 10_000, Params::default());
    bench.set_market(100);
    bench.save(&[COIN]);
    assert_waits_for_a_top_up(bench, Delay::ReserveEmpty, COIN / 100);
}

#[test]
fn a_withdrawal_with_more_inputs_than_the_reserve_pays_for_holds_the_queue_until_a_top_up() {
    let mut bench = Bench::with(&[COIN; 400], 50_000, Params::default());
    bench.save(&[390 * COIN, 50_000]);
    assert_waits_for_a_top_up(bench, Delay::ReserveEmpty, COIN / 100);
}

#[test]
fn a_withdrawal_that_needs_coins_whose_signers_are_gone_holds_the_queue_until_a_top_up_replaces_them() {
    let mut bench = Bench::new(&[COIN; 100]);
    bench.unsweepable = Some(Epoch(0));
    bench.hand_over();
    bench.save(&[90 * COIN, 50_000]);
    let frozen = bench.coins_at(0).iter().sum();
    assert_waits_for_a_top_up(bench, Delay::AwaitingSweeps, frozen);
}

/// A few payouts' own bytes cost less than this in these markets.
const OVERHEAD: Sats = Sats(500_000);

/// The reserve pays for the rest of the work, up to `most`, and the accounts keep all that they have.
#[track_caller]
fn assert_the_reserve_alone_pays(bench: &mut Bench, most: Sats) {
    let before = bench.balance().reserve;
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert_eq!(bench.paid(), bench.requested);
    let loss = before.saturating_sub(bench.balance().reserve);
    assert!(OVERHEAD < loss && loss <= most + OVERHEAD, "the reserve has paid {loss}");

    bench.save(&[]);
    let balances: Sats = (0..2).map(|it| bench.chain.account(account(it).key()).balance).sum();
    assert!(bench.balance().owed >= balances && bench.held() >= bench.balance().owed.0);
}

/// What `count` inputs or outputs of this size cost at the top of the band, after the jump.
fn after_the_jump(count: u64, vbytes: u64) -> Sats {
    Sats(count * vbytes * 500 * 5 / 4)
}

#[test]
fn a_jump_of_the_market_costs_the_reserve_the_outputs_of_recorded_withdrawals_and_their_owners_nothing() {
    let mut bench = Bench::with(&[10 * COIN], COIN, Params::default());
    bench.mute = devices(0..15);
    bench.save(&[50_000; 100]);
    bench.set_market(500);
    bench.mute.clear();
    assert_the_reserve_alone_pays(&mut bench, after_the_jump(100, 43));
}

#[test]
fn a_jump_of_the_market_costs_the_reserve_the_inputs_of_credited_deposits_and_their_owners_nothing() {
    let mut bench = Bench::with(&[10 * COIN], COIN, Params::default());
    for _ in 0..5 {
        (0..20).for_each(|_| _ = bench.deposit(0, &account(1), COIN / 100));
        finish(&mut bench);
    }
    bench.set_market(500);
    bench.elect();
    assert_the_reserve_alone_pays(&mut bench, after_the_jump(100, 58));
    assert_eq!(bench.coins_at(0), [0; 0]);
}

#[test]
fn a_strangers_dust_costs_the_reserve_at_most_the_dust_budget() {
    let mut bench = Bench::with(&[10 * COIN], COIN, Params::default());
    bench.set_market(100);
    bench.send(&vec![bench.vault(0).output(Sats(330)); 1_000]);
    bench.mine(1);
    bench.elect();
    assert_the_reserve_alone_pays(&mut bench, Params::default().dust_budget);
}
