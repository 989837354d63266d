//! Users' fees refill a reserve that is nearly empty, and payments then go on without a top-up.

use chain::{BURIED_DEPTH, Params};
use policy::tx::delay::Delay;
use primitives::{Sats, Seq};

use crate::bench::{Bench, COIN, devices};

const RESERVE: u64 = 9_000;
/// It pays for the handover with its connectors, and for one withdrawal.
const TOO_LITTLE_FOR_A_SWEEP: u64 = 5_300;
/// Their fees come to 440,000 sat.
const ACCOUNTS: u64 = 400;

fn is_all_paid(bench: &mut Bench) -> bool {
    bench.mine_slowly(BURIED_DEPTH);
    assert!(bench.held() >= bench.balance().owed.0);
    bench.paid() == bench.requested
}

#[test]
fn a_payout_may_spend_the_sealed_fees_that_it_books() {
    let mut bench = Bench::newest(&[COIN], RESERVE, Params::default());
    bench.open_accounts(ACCOUNTS);
    bench.mute = devices(0..15);
    bench.set_market(60);
    bench.save(&[1_000_000]);
    bench.mute.clear();
    assert!(is_all_paid(&mut bench), "{:?}", bench.delay());
}

#[test]
fn fees_that_are_paid_while_a_withdrawal_waits_end_its_wait() {
    let mut bench = Bench::newest(&[COIN], RESERVE, Params::default());
    bench.set_market(60);
    bench.save(&[1_000_000]);
    assert_eq!((is_all_paid(&mut bench), bench.delay()), (false, Some(Delay::ReserveEmpty)));
    bench.open_accounts(ACCOUNTS);
    assert!(is_all_paid(&mut bench), "{:?}", bench.delay());
}

#[test]
fn the_fees_of_withdrawals_that_stay_unpaid_are_not_spent() {
    let mut bench = Bench::newest(&[COIN / 100; 300], RESERVE, Params::default());
    bench.set_market(60);
    bench.save(&[1_000]);
    bench.save(&[290 * COIN / 100]);
    bench.save(&[1_000; 600]);
    bench.mine_slowly(BURIED_DEPTH);
    assert!(bench.chain.tip_header().fees > Sats(10 * RESERVE));
    assert_eq!((bench.paid(), bench.delay()), (vec![], Some(Delay::ReserveEmpty)));
}

#[test]
fn the_other_fees_behind_them_are_booked_in_full() {
    let mut bench = Bench::newest(&[COIN / 100; 300], RESERVE, Params::default());
    bench.set_market(60);
    bench.save(&[1_000]);
    bench.save(&[290 * COIN / 100]);
    bench.open_accounts(ACCOUNTS);
    bench.mine_slowly(BURIED_DEPTH);

    assert_eq!((bench.paid().len(), bench.delay()), (1, Some(Delay::ReserveEmpty)));
    let unpaid = bench.chain.withdrawals(Seq(1), 1)[0].fee;
    assert_eq!(bench.witness().basalt().baton().unwrap().fees + unpaid, bench.chain.tip_header().fees);
    assert!(bench.held() >= bench.balance().owed.0);
}

/// The handover has left a coin behind, which the reserve does not sweep, and a withdrawal asks for nearly all of the baton.
fn drained(found: fn(&[u64], u64, Params) -> Bench, reserve: u64) -> Bench {
    let mut bench =
        found(&[COIN, COIN, COIN], reserve, Params { reserve_target: Sats(COIN), ..Params::default() });
    bench.hand_over();
    bench.mine_slowly(1);
    let baton = bench.witness().basalt().baton().unwrap().amount.0;
    bench.save(&[baton - bench.balance().reserve.0 / 2 - 1_500]);
    assert!(is_all_paid(&mut bench), "{:?}", bench.delay());
    bench
}

#[test]
fn no_withdrawal_leaves_the_baton_too_little_to_fund_a_sweep() {
    let mut bench = drained(Bench::newest, 2 * RESERVE);
    bench.open_accounts(ACCOUNTS);
    bench.set_market(60);
    bench.save(&[COIN / 2]);
    assert!(is_all_paid(&mut bench), "{:?}", bench.delay());
}

#[test]
fn unless_the_reserve_cannot_pay_for_that_sweep_and_then_a_top_up_is_asked_for() {
    let mut bench = drained(Bench::newest, TOO_LITTLE_FOR_A_SWEEP);
    assert_eq!(bench.coins_at(0), [COIN, COIN]);
    bench.set_market(60);
    bench.save(&[COIN / 2]);
    assert_eq!((is_all_paid(&mut bench), bench.delay()), (false, Some(Delay::ReserveEmpty)));

    bench.send(&[bench.vault(1).output(Sats(COIN / 100))]);
    bench.mine(BURIED_DEPTH);
    assert!(is_all_paid(&mut bench), "{:?}", bench.delay());
}

#[test]
#[should_panic(expected = "only a top-up ends the wait")]
fn fees_end_the_wait_behind_a_baton_that_was_drained_all_the_same() {
    let mut bench = drained(Bench::newest, TOO_LITTLE_FOR_A_SWEEP);
    bench.open_accounts(ACCOUNTS);
    bench.set_market(60);
    bench.save(&[COIN / 2]);
    assert!(is_all_paid(&mut bench), "only a top-up ends the wait");
}

#[test]
fn fees_that_are_paid_while_a_withdrawal_waits_for_a_sweep_end_its_wait() {
    let params = Params { reserve_target: Sats(COIN), ..Params::default() };
    let mut bench = Bench::newest(&[COIN; 3], RESERVE, params);
    bench.hand_over();
    bench.set_market(60);
    bench.save(&[3 * COIN / 2]);
    bench.open_accounts(ACCOUNTS);
    assert!(is_all_paid(&mut bench), "{:?}", bench.delay());
}
