//! What devices can burn once they are enough to overrule the others, so that only the members judge their proposals.

use chain::testing::producer;
use chain::{BURIED_DEPTH, Params, SAVED_DEPTH};
use custody::testing;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::sweep::SweepTerms;
use primitives::{Millis, Sats};
use vault::{SpendPath, Tier};

use crate::bench::{Bench, COIN, TICK, devices, open_script};
use crate::hostile::POOLS;
use crate::pins::pin;
use crate::thrift::verdict_of;

const DAY: u32 = 144;

/// What the devices do before they ask for the dearest payout that a member signs.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Staging {
    Nothing,
    /// They have nothing mined for four blocks.
    Stall,
    /// They underpay, and pin that payout as its recipient.
    UnderpayAndPin,
    /// They pay the market, pin that payout, and the market rises by a twentieth. Any recipient can do that.
    PinInARise,
}

fn vault(coins: usize, market: u64) -> Bench {
    let params = Params { daily_fee_limit: Sats(10 * COIN), ..Params::default() };
    let mut bench = Bench::with_committee(&POOLS, &vec![COIN; coins], 40 * COIN, params);
    bench.set_market(market);
    bench.mine(BURIED_DEPTH + 1);
    bench
}

fn is_signed(bench: &mut Bench, terms: &Terms) -> bool {
    let (witness, chain) = (bench.witness(), &bench.chain);
    let draft = testing::draft(witness, chain, terms.clone());
    draft.is_ok_and(|it| testing::validate(witness, chain, None, &it.proposal).is_ok())
        && verdict_of(bench, producer(0).key(), 0, terms.clone()).is_ok()
}

/// The highest fee that a member signs, to within a sixteenth.
fn dearest(bench: &mut Bench, with_fee: impl Fn(Sats) -> Terms) -> Option<Sats> {
    let most = testing::most_fee(bench.witness(), &bench.chain, &with_fee(Sats::ZERO)).ok()?;
    let fees = std::iter::successors(Some(most), |it| (it.0 > 500).then_some(Sats(it.0 * 15 / 16)));
    fees.into_iter().find(|&fee| is_signed(bench, &with_fee(fee)))
}

fn dearest_payout(bench: &mut Bench) -> Option<Terms> {
    let terms = bench.payout_terms();
    let with_fee = |fee| Terms::Payout(PayoutTerms { fee, ..terms });
    dearest(bench, with_fee).map(with_fee)
}

fn broadcast(bench: &mut Bench, terms: Terms) -> bool {
    let tx = bench.signed_for(terms).unwrap();
    let is_accepted = bench.ledger.submit(tx).is_ok();
    bench.run(Millis(600));
    is_accepted
}

/// What the payouts of so many `blocks` cost the reserve, each with a withdrawal of the devices' own.
fn burnt_by_payouts(blocks: u32, market: u64, staging: Staging) -> Sats {
    let mut bench = vault(200, market);
    bench.mute = devices(0..15);
    let withdraw = |bench: &mut Bench| {
        bench.request(open_script(0).to_p2wsh(), COIN / 2);
        bench.grow(1);
    };
    (1..SAVED_DEPTH).for_each(|_| withdraw(&mut bench));
    let (opening, end) = (bench.balance().reserve, bench.ledger.height() + blocks);
    while bench.ledger.height() < end {
        withdraw(&mut bench);
        bench.network.seal_deep(&mut bench.chain);
        bench.run(TICK);
        let fair = bench.payout_terms();
        let bait = match staging {
            Staging::Nothing | Staging::Stall => None,
            Staging::UnderpayAndPin => Some(PayoutTerms { rate: fair.rate.scaled(4, 5), ..fair }),
            Staging::PinInARise => Some(fair),
        };
        if let Some(bait) = bait.map(Terms::Payout).filter(|it| is_signed(&mut bench, it))
            && broadcast(&mut bench, bait)
        {
            pin(&mut bench, market * 99_000);
            bench.run(Millis(600));
        }
        if staging == Staging::PinInARise {
            bench.ledger.set_market_rate(basalt::Rate::from_sat_per_kvb(market * 1_050));
            bench.run(Millis(600));
        }
        for _ in 0..if staging == Staging::Nothing { 1 } else { 4 } {
            dearest_payout(&mut bench);
            bench.mine(1);
            bench.run(Millis(if staging == Staging::Nothing { 0 } else { 1_000 }));
        }
        dearest_payout(&mut bench).map(|terms| broadcast(&mut bench, terms));
        bench.mine(1);
        bench.set_market(market);
    }
    opening.saturating_sub(bench.balance().reserve)
}

/// The most that members let a UTXO's sweep by `spend_path` cost, once the devices have had nothing mined for so many `blocks`.
fn burnt_for_a_coin(market: u64, spend_path: SpendPath, blocks: u32) -> Sats {
    let mut bench = vault(500, market);
    bench.unsweepable = Some(bench.vault(0).epoch());
    bench.hand_over();
    bench.mute = devices(0..15);
    let burn = |bench: &mut Bench| -> Sats {
        let sweeps = Vec::from_iter((0..).map_while(|it| bench.most_expensive_sweep(0, it, spend_path).ok()));
        let fee = |terms| dearest(bench, |fee| Terms::Sweep(SweepTerms { fee, ..terms }));
        sweeps.into_iter().filter_map(fee).sum()
    };
    for _ in 0..blocks {
        burn(&mut bench);
        bench.mine(1);
    }
    Sats(burn(&mut bench).0 / bench.coins_at(0).len() as u64)
}

/// With no pin in sight, the members sign the whole allowance.
#[test]
#[should_panic(expected = "the devices alone have burnt")]
fn devices_that_overrule_the_others_burn_no_more_than_a_few_payouts_cost() {
    let burnt = burnt_by_payouts(5, 20, Staging::Stall);
    assert!(burnt <= Sats(20 * 10_000), "the devices alone have burnt {burnt}");
}

#[test]
#[ignore = "a measurement: run it with --ignored --nocapture"]
fn measure_what_five_devices_burn() {
    use Staging::*;
    for market in [20, 500] {
        for staging in [Nothing, Stall, UnderpayAndPin, PinInARise] {
            println!("{market} sat/vB, {staging:?}: {} a day", burnt_by_payouts(DAY, market, staging));
        }
    }
}

#[test]
#[ignore = "a measurement: run it with --ignored --nocapture"]
fn measure_what_they_burn_on_sweeps() {
    let scripts = [2, 19].map(|members| SpendPath::Script { tier: Tier::Normal, members });
    for spend_path in [SpendPath::KeyPath].into_iter().chain(scripts) {
        let [at_once, later] = [0, 2].map(|blocks| burnt_for_a_coin(20, spend_path, blocks));
        println!("20 sat/vB, {spend_path:?}: {at_once} for a UTXO, and {later} after two blocks");
    }
}
