//! Payouts post the price, and users' fees keep the reserve whole.

use chain::testing::Kept;
use chain::testing::account;
use chain::{Params, Peg, Request};
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use primitives::{FeeRate, Millis, Sats};

use crate::bench::{Bench, COIN, devices};
use crate::deposits::credited;
use crate::recycling::finish;

fn posted(bench: &Bench) -> u64 {
    bench.witness().basalt().baton().unwrap().prices.rate.sat_per_kvb()
}

fn reserve(bench: &Bench) -> Sats {
    bench.balance().reserve
}

#[test]
fn the_margin_runs_from_one_at_the_target_to_two_at_an_empty_reserve() {
    for (reserve, price) in [(2 * COIN, 5_000), (COIN, 5_000), (COIN / 2, 7_500), (COIN / 1_000, 9_995)] {
        let params = Params { reserve_target: Sats(COIN), ..Params::default() };
        let mut bench = Bench::with(&[COIN; 5], reserve, params);
        bench.save(&[50_000]);
        bench.mine(1);
        assert_eq!(posted(&bench), price);
    }
}

#[test]
fn an_idle_vault_posts_a_new_price_only_when_it_has_halved_or_risen_by_two_fifths() {
    let mut bench = Bench::new(&[COIN; 5]);
    for (market, price, payouts) in [(7, 5, 0), (3, 5, 0), (8, 8, 1), (5, 8, 1), (4, 4, 2), (500, 500, 3)] {
        bench.set_market(market);
        bench.mine(2);
        assert_eq!(
            (posted(&bench), bench.witness().basalt().baton().unwrap().number),
            (price * 1_000, payouts)
        );
    }
}

#[test]
fn an_empty_payout_that_lowers_the_price_must_halve_it() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    bench.set_market(3);
    let verdict = |sat_per_kvb| {
        let terms = PayoutTerms { rate: FeeRate::from_sat_per_kvb(sat_per_kvb), ..bench.payout_terms() };
        bench.signed_for(Terms::Payout(terms)).map(drop)
    };
    assert_eq!((verdict(2_501), verdict(2_500)), (Err(Refusal::NothingNew), Ok(())));
}

#[test]
fn an_empty_payout_that_is_stuck_holds_up_no_withdrawal() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.set_market(2);
    bench.set_market(4);
    bench.save(&[50_000]);
    bench.mine(1);
    assert_eq!((posted(&bench), bench.paid()), (4_000, bench.requested.clone()));
}

#[test]
fn a_deposit_pays_the_fee_that_stood_before_its_block() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.set_market(50);
    bench.deposit(0, &account(1), COIN);
    bench.mine(1);
    bench.deposit(0, &account(1), COIN);
    bench.mine(6);
    assert_eq!(bench.deposit_fee(), Sats(50 * 60));
    assert_eq!(credited(&bench), [COIN - 5_000, COIN - bench.deposit_fee().0]);
}

#[test]
fn a_deposit_pays_at_least_what_an_account_costs() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.set_market(1);
    bench.mine(1);
    assert_eq!(bench.deposit_fee(), bench.network.genesis.params.account_fee);
}

#[test]
fn deposits_and_withdrawals_pay_for_their_sweeps_and_payouts_and_little_more() {
    // Below 17 sat/vB a deposit pays for opening an account, which is more than its sweep costs.
    for market in [20, 50, 500] {
        let mut bench = Bench::with(&[100 * COIN], COIN, Params::default());
        bench.set_market(market);
        bench.save(&[50_000]);
        bench.mine(7);
        let (before, fees_before) = (reserve(&bench), bench.chain.tip_header().fees);
        for _ in 0..300 {
            bench.deposit(0, &account(1), COIN / 10);
        }
        let mut paid = bench.deposit_fee().saturating_mul(300);
        bench.save(&[50_000; 300]);
        bench.mine(1);
        bench.elect();
        finish(&mut bench);

        paid += bench.chain.tip_header().fees.saturating_sub(fees_before);
        let cost = (before + paid).saturating_sub(reserve(&bench));
        assert!(cost <= paid && paid.0 * 10 <= cost.0 * 11, "at {market} sat/vB, {paid} for {cost}");
    }
}

#[test]
fn the_books_owe_exactly_what_the_accounts_hold_once_a_payout_has_counted_the_fees() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.save(&[50_000]);
    bench.set_market(40);
    bench.mine(7);
    let transfer = Request::transfer(bench.network.id(), &account(0), 1, account(1).key(), Sats(70_000));
    let withdrawal =
        Request::withdraw(bench.network.id(), &account(1), 0, chain::testing::recipient(0), Sats(9_000));
    for request in [transfer, withdrawal] {
        bench.chain.submit(request).unwrap();
        bench.grow(1);
    }
    bench.save(&[]);
    bench.mine(1);

    let in_accounts: Sats =
        [0, 1].map(|number| bench.chain.account(account(number).key()).balance).iter().sum();
    assert_eq!(bench.balance().owed, in_accounts);
}

#[test]
fn a_reorg_of_a_price_that_larkspur_has_sealed_raises_no_alarm() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.set_market(20);
    bench.mine(7);
    bench.save(&[50_000]);
    let sealed = bench.chain.header(bench.chain.sealed()).unwrap();
    bench.ledger.set_market_rate(basalt::Rate::from_sat_per_vb(60));
    bench.ledger.reorg(7).unwrap();
    bench.run(Millis(1_200));
    assert_ne!(bench.witness().peg().price(sealed.basalt_height), Some((sealed.price, sealed.paid)));

    bench.save(&[60_000]);
    finish(&mut bench);
    assert_eq!((bench.witness().alarm(), bench.paid()), (None, bench.requested.clone()));
}

/// The blocks left it out because the market had risen, and nobody could sign a better one. They do not show that the estimate is wrong.
#[test]
fn a_payout_that_waited_through_a_halt_is_raised_only_once() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.save(&[50_000]);
    bench.run(Millis(1_000));
    assert_eq!(bench.mempool_len(), 1);
    bench.mute = devices(0..15);
    bench.set_market(40);
    bench.mine(10);
    assert!(bench.paid().is_empty());

    bench.mute.clear();
    bench.run(Millis(30_000));
    let before = bench.held();
    bench.mine(1);

    assert_eq!(bench.paid(), bench.requested);
    let block = bench.ledger.block_at(bench.ledger.height()).unwrap();
    let payout = block.txdata.iter().find(|tx| tx.output.contains(&bench.requested[0])).unwrap();
    let rate = (before - bench.held() - bench.requested[0].value.to_sat()) / payout.vsize() as u64;
    assert!(rate <= 5 * 40, "it paid {rate} sat/vB");
}
