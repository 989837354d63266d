//! Odd settings and long random histories, in which nobody is hostile.

use chain::Params;
use chain::testing::account;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::sweep::SweepTerms;
use primitives::{Epoch, FeeRate, Millis, Sats};
use vault::{SpendPath, Tier};

use crate::bench::{Bench, COIN};

#[test]
fn extreme_terms_and_parameters_cause_no_panic() {
    for (max_tx_size, limit) in [(100_000, u64::MAX), (400, 500_000_000), (1, 0), (2_500, 100)] {
        let params = Params {
            max_tx_size: primitives::VBytes(max_tx_size),
            daily_fee_limit: Sats(limit),
            ..Params::default()
        };
        let mut bench = Bench::with(&[COIN; 30], COIN, params);
        bench.hand_over();
        bench.save(&[50_000, 20 * COIN]);
        let script = |members| SpendPath::Script { tier: Tier::Normal, members };
        let far = SpendPath::TwoKeys { devices: u16::MAX, members: u16::MAX };
        for spend_path in
            [SpendPath::KeyPath, SpendPath::OneKey(u16::MAX), far, script(0), script(2), script(255)]
        {
            for number in [0, 1, u64::from(u32::MAX), u64::MAX] {
                let (rate, fee) = (FeeRate::from_sat_per_kvb(number), Sats(number));
                let payout = Terms::Payout(PayoutTerms { spend_path, rate, fee, ..bench.payout_terms() });
                let sweep = Terms::Sweep(SweepTerms {
                    from: Epoch(0),
                    batch: number as u16,
                    spend_path,
                    fee,
                    leaves_spares: false,
                });
                for terms in [payout, sweep] {
                    let (basalt_height, basalt_block) =
                        (bench.witness().basalt().height().unwrap(), bench.ledger.tip());
                    let txid = bitcoin::hashes::Hash::all_zeros();
                    let proposal =
                        policy::tx::proposal::Proposal { basalt_height, basalt_block, txid, terms };
                    assert!(
                        custody::testing::validate(bench.witness(), &bench.chain, None, &proposal).is_err()
                    );
                }
            }
        }
        bench.mine_slowly(4);
        assert_eq!(bench.balance().shortfall, Sats::ZERO);
    }
}

/// Honest signers, deposits, withdrawals, jumping fee rates and reorgs. Afterwards all is paid and the vault comes to rest.
#[test]
fn random_honest_histories_come_to_rest() {
    let mut bad = Vec::new();
    for seed in 0..4u64 {
        let mut state = seed * 7919 + 1;
        let mut pick = |n: usize| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (state >> 33) as usize % n
        };
        let max_tx_size = primitives::VBytes([3_000, 10_000, 100_000][pick(3)]);
        let coins: Vec<u64> =
            (0..[3, 40, 150][pick(3)]).map(|_| [20_000, 300_000, COIN][pick(3)]).chain([3 * COIN]).collect();
        let mut bench =
            Bench::with(&coins, [COIN / 5, COIN][pick(2)], Params { max_tx_size, ..Params::default() });
        for _ in 0..25 {
            match pick(8) {
                0 => bench.set_market([1, 5, 8, 13, 30, 55, 100][pick(7)]),
                1 => bench.elect(),
                2 | 3 => {
                    _ = bench.deposit(
                        pick(bench.chain.offices().len()),
                        &account(0),
                        [3_000, 40_000, COIN][pick(3)],
                    )
                }
                4 => {
                    let free = bench.chain.account(account(0).key()).balance.0;
                    if free > 1_000_000 {
                        bench.save(&[(free - 500_000) / [1, 2, 10][pick(3)]]);
                    }
                }
                5 => {
                    bench.mine(3);
                    bench.ledger.reorg(1 + pick(2) as u32).unwrap();
                    bench.mine(4);
                }
                _ => bench.mine(1),
            }
            bench.run(Millis(600));
        }
        bench.set_market(1);
        bench.mine_slowly(6);
        bench.set_market(5);
        bench.mine_slowly(25);
        let signed = bench.signed.len();
        bench.mine_slowly(7);
        let old: Vec<_> = (0..bench.chain.offices().len() - 1)
            .flat_map(|it| bench.coins_at(it))
            .filter(|&it| it > 5_000)
            .collect();
        let books = bench.balance();
        let same = bench.nodes.values().all(|it| it.reserve().balance(&bench.chain) == Some(books));
        if bench.paid() != bench.requested
            || signed != bench.signed.len()
            || !old.is_empty()
            || books.shortfall.0 > 0
            || !same
        {
            bad.push(format!(
                "{seed}: {:?} {} {old:?} {books:?} {same}",
                bench.delay(),
                bench.signed.len() - signed
            ));
        }
    }
    assert!(bad.is_empty(), "{bad:#?}");
}

/// Basalt's 100 satoshis for 1,000 vB, as if they were for each. No sweep may then pay what its coordinator thinks that it must.
#[test]
fn a_replacement_rate_far_above_basalts_is_refused_or_lets_a_late_deposit_be_credited() {
    let params = Params { replacement_rate: FeeRate::from_sat_per_vb(100), ..Params::default() };
    let mut bench = Bench::with(&[COIN; 5], COIN / 2, params.clone());
    bench.hand_over();
    crate::recycling::finish(&mut bench);
    bench.deposit(0, &account(1), 30_000);
    for _ in 0..3 {
        bench.mine_slowly(8);
        bench.hand_over();
    }
    let is_credited = crate::deposits::credited(&bench).len() == 1;
    assert!(is_credited || policy::tx::settings::check_relay_limits(&params).is_err(), "it is never swept");
}

/// A payout may pay for evicting a quarter of a cluster for each block, whether or not there is one.
#[test]
fn a_max_cluster_size_far_above_basalts_is_refused_or_lets_no_coordinator_waste_more() {
    let params = Params { max_cluster_size: primitives::VBytes(101_000_000), ..Params::default() };
    let mut bench = Bench::with(&[10 * COIN; 5], 10 * COIN, params.clone());
    bench.mute = crate::bench::devices(0..15);
    bench.mine(1);
    bench.save(&[50_000]);
    bench.run(Millis(600));
    let is_signed =
        bench.signed_for(Terms::Payout(PayoutTerms { fee: Sats(COIN), ..bench.payout_terms() })).is_ok();
    assert!(
        !is_signed || policy::tx::settings::check_relay_limits(&params).is_err(),
        "one payout burns a bitcoin"
    );
}
