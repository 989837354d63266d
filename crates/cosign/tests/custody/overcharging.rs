//! Sweeps that each keep to the rules, put together by a coordinator to make the reserve or a depositor pay too much.

use chain::testing::account;
use chain::{Millis, Params};
use cosign::testing::{self, Draft};
use cosign::{Price, Refusal, SweepTerms, SweptCoin, Terms};
use vault::{Epoch, FeeRate, Path, Sats, Way};

use crate::bench::{Bench, COIN, devices, members};
use crate::recycling::finish;

fn sweep(bench: &Bench, coins: &[SweptCoin], members: u8, sat_per_kvb: u64) -> Draft {
    let way = Way::Script { path: Path::Normal, members };
    let price = Price { rate: FeeRate::from_sat_per_kvb(sat_per_kvb), evicts: Sats::ZERO };
    let terms = SweepTerms { from: Epoch(0), coins: coins.to_vec(), way, price };
    testing::draft(bench.witness(), &bench.chain, Terms::Sweep(terms)).unwrap()
}

fn old_coins(bench: &Bench) -> Vec<SweptCoin> {
    bench.witness().coins(&bench.vault(0)).map(|(coin, _)| SweptCoin(coin)).collect()
}

#[test]
fn sweeps_at_different_prices_do_not_add_up_to_more_than_half_the_reserve() {
    let mut bench = Bench::with(&[COIN; 200], 500_000, Params::default());
    bench.elect();
    bench.run(Millis(50));
    bench.mute = devices(0..15);
    bench.mine(1);

    // For each coin, the dearest sweep that passes. Basalt would mine them all.
    let dearest = |coin| {
        let drafts = (5_000..=7_250).rev().step_by(50).flat_map(|rate| [(3, rate), (2, rate)]);
        let drafts = drafts.map(|(members, rate)| sweep(&bench, &[coin], members, rate));
        let passes = |it: &Draft| testing::judge(bench.witness(), &bench.chain, None, &it.proposal).is_ok();
        drafts.filter(passes).map(|draft| draft.load.fee).max()
    };
    let fees: Sats = old_coins(&bench).into_iter().filter_map(dearest).sum();
    let half = bench.witness().balance(&bench.chain).unwrap().reserve.0 / 2;
    assert!((half / 2..=half).contains(&fees.0), "{fees} of {half}");
}

fn stuck_deposit_beside_dust() -> Bench {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.elect();
    finish(&mut bench);
    bench.deposit(0, &account(1), COIN);
    bench.mine(1);
    bench.run(Millis(4_000));
    bench.mute = devices(0..15);
    bench.set_market(6);
    bench.send(&vec![bench.vault(0).output(Sats(400)); 20]);
    bench.mine(1);
    bench
}

#[test]
fn replacing_a_stuck_sweep_is_no_licence_to_make_a_late_deposit_pay_for_dust() {
    let mut bench = stuck_deposit_beside_dust();
    let loaded = sweep(&bench, &old_coins(&bench), 2, 6_000);
    // The signer has a reason to look at the mempool, and so knows the stuck sweep.
    let greedy = sweep(&bench, &old_coins(&bench)[..1], 2, 50_000);
    assert_eq!(bench.verdict(&greedy.proposal), Err(Refusal::FeeTooHigh));
    assert_eq!(bench.verdict(&loaded.proposal), Err(Refusal::DustOnDeposit));
}

#[test]
fn a_stuck_sweep_whose_spare_coins_can_no_longer_carry_dust_is_replaced_without_it() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.elect();
    finish(&mut bench);
    let old = bench.vault(0);
    bench.down = members(0..4);
    bench.send(&[vec![old.output(Sats(400)); 40], vec![old.output(Sats(10_000))]].concat());
    bench.deposit(0, &account(1), COIN);
    bench.mine(1);
    bench.set_market(1);
    bench.send(&[old.output(Sats(100_000))]);
    bench.mine(1);
    bench.set_market(5);
    bench.down.clear();
    bench.run(Millis(4_000));
    assert_eq!(bench.signed.last().unwrap().input.len(), 43);

    bench.ledger.reorg(1).unwrap();
    bench.run(Millis(4_000));
    bench.mine(1);
    assert!(!bench.coins_at(0).contains(&COIN));
}
