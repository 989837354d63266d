//! Consolidations that hostile devices keep back, among reorgs, restarts, whales and handovers.

use basalt::Rate;
use bitcoin::Transaction;
use chain::testing::account;
use chain::{BURIED_DEPTH, Params, Peg};
use policy::tx::proposal::Terms;
use policy::tx::sweep::SweepTerms;
use primitives::{Digest, Epoch, Millis, Sats, VBytes};
use vault::SpendPath;

use crate::bench::{Bench, COIN, devices};

const BATCH: usize = 7;
const KEPT: usize = 143;
const SMALL: usize = 30 * BATCH;

fn bench(large: u64, small: u64) -> Bench {
    let coins = [vec![COIN], vec![large; KEPT], vec![small; SMALL]].concat();
    Bench::newest(&coins, COIN, Params { max_tx_size: VBytes(8_100), ..Params::default() })
}

/// Every consolidation that could be signed now, each with a fee of `percent` of the most that it may burn.
fn kept_back(bench: &Bench, percent: u64) -> Vec<Transaction> {
    let home = bench.witness().basalt().baton().unwrap().address;
    let epoch = (0..bench.chain.offices().len()).find(|&it| home == (&bench.vault(it)).into()).unwrap();
    let all =
        (0..).map_while(|batch| bench.most_expensive_sweep(epoch as u32, batch, SpendPath::KeyPath).ok());
    let terms = all.map(|it| Terms::Sweep(SweepTerms { fee: Sats(it.fee.0 * percent / 100), ..it }));
    terms.filter_map(|it| bench.signed_for(it).ok()).collect()
}

fn assert_is_sound(bench: &Bench) {
    assert!(bench.nodes.values().all(|it| it.alarm().is_none()));
    assert_eq!(bench.witness().reserve().loss(&bench.chain), Sats::ZERO);
    assert_eq!(bench.balance().held.0, bench.held());
}

/// Returns how many blocks it takes to pay everything that the vault owes, to one address. A consolidation is released before each.
fn blocks_for_a_whale(bench: &mut Bench, mut withheld: Vec<Transaction>) -> usize {
    bench.save(&[bench.balance().owed.0 - COIN / 100]);
    (1..30)
        .find(|_| {
            bench.mine_slowly(1);
            withheld.pop().into_iter().for_each(|tx| drop(bench.ledger.submit(tx)));
            bench.paid() == bench.requested
        })
        .unwrap()
}

#[test]
fn consolidations_that_are_kept_back_or_stranded_cost_a_whale_no_block() {
    let mut plain = bench(COIN, COIN - 1);
    plain.unsweepable = Some(Epoch(0));
    let least = blocks_for_a_whale(&mut plain, Vec::new());
    for (percent, market, at_once) in [(100, 5, false), (40, 9, true), (100, 20, false)] {
        let mut bench = bench(COIN, COIN - 1);
        bench.unsweepable = Some(Epoch(0));
        bench.mine_slowly(1);
        let mut withheld = kept_back(&bench, percent);
        assert_eq!(withheld.len(), SMALL / BATCH);
        bench.set_market(market);
        if at_once {
            withheld.drain(..).for_each(|tx| _ = bench.ledger.submit(tx).unwrap());
        }
        let blocks = blocks_for_a_whale(&mut bench, withheld);
        assert!(blocks <= least, "{blocks} blocks at {market} sat/vB");
        assert_is_sound(&bench);
    }
}

/// Plays random events, and then lets everything settle.
fn storm(seed: u64) {
    let mut draws = (0u64..).map(|it| u64::from(Digest::of("storm", &(seed, it)).0[0]));
    let mut draw = |below: u64| draws.next().unwrap() % below;
    let mut bench = bench(COIN / 10, COIN / 11);
    let (mut withheld, mut deposits, mut spare) = (Vec::new(), Vec::new(), 30 * COIN);
    let mut highest = 0;
    for _ in 0..40 {
        highest = bench.ledger.height().max(highest);
        match draw(10) {
            0 | 1 => {
                let amount = (spare / [2, 5, 1_000][draw(3) as usize]).max(50_000);
                spare -= amount;
                bench.save(&[amount]);
            }
            2 => {
                let epoch = draw(2).min(bench.chain.offices().len() as u64 - 1) as usize;
                deposits.push(bench.deposit(bench.chain.offices().len() - 1 - epoch, &account(1), COIN / 50));
            }
            3 => bench.set_market(3 + draw(12)),
            4 => withheld.extend(kept_back(&bench, 20 + draw(81))),
            5 => withheld.retain(|tx: &Transaction| draw(2) == 0 || bench.ledger.submit(tx.clone()).is_err()),
            6 if bench.ledger.height() > 3 && bench.ledger.height() == highest => {
                let depth = 1 + draw(3) as u32;
                bench.ledger.reorg(depth).unwrap();
                bench.run(Millis(600));
            }
            7 => bench.down = devices([0, 1, 6, 11].into_iter().take(4 * draw(2) as usize)),
            8 if bench.chain.offices().len() < 3 && draw(2) == 0 => bench.elect(),
            _ => bench.restart_all(|disk| disk.after_crash()),
        }
        bench.run(Millis(1_200));
        bench.mine(draw(3).min(1) as u32);
    }
    bench.down.clear();
    bench.ledger.set_market_rate(Rate::from_sat_per_vb(3));
    bench.mine_slowly(12 + BURIED_DEPTH);

    assert!(bench.paid() == bench.requested, "seed {seed}: {:?}", bench.delay());
    assert_is_sound(&bench);
    let mut credited =
        Vec::from_iter((0..).map_while(|it| bench.witness().peg().credit(it)).map(|it| it.deposit));
    credited.sort();
    deposits.sort();
    assert_eq!(credited, deposits, "seed {seed}");
    for retired in 0..bench.chain.offices().len() - 1 {
        assert_eq!(bench.coins_at(retired), [0; 0], "seed {seed}");
    }
}

/// `SEEDS=2,3` plays others.
#[test]
fn a_storm_around_consolidations_loses_no_payment_credit_or_fee_output() {
    let seeds = std::env::var("SEEDS").unwrap_or("1".into());
    seeds.split(',').for_each(|seed| storm(seed.parse().unwrap()));
}

#[test]
fn a_stranded_payout_is_rescued_although_its_replacement_needs_a_coin_of_a_stranded_consolidation() {
    // A batch is then larger than the least allowance.
    let (params, kept, batch) = (Params { max_tx_size: VBytes(70_100), ..Params::default() }, 1_230, 69);
    let mut bench = Bench::newest(&vec![COIN; 1 + kept + batch], COIN, params);
    bench.run(Millis(600));
    bench.mine(1);
    bench.run(Millis(600));
    bench.unsweepable = Some(Epoch(0));
    bench.set_market(6);
    for amount in [600 * COIN, (kept as u64 - 600) * COIN] {
        bench.save(&[amount]);
        bench.mine_slowly(1);
    }
    bench.save(&[50_000]);
    assert_eq!((bench.paid().len(), bench.mempool_len()), (2, 2));
    bench.save(&[COIN]);
    bench.set_market(7);

    for _ in 0..2 {
        bench.run(Millis(60_000));
        bench.mine(1);
    }
    assert!(bench.paid() == bench.requested);
}

/// Consolidations are pending, and nobody has replaced them since the market rose a little.
fn stranded() -> Bench {
    let mut bench = bench(COIN, COIN / 100);
    bench.mine_slowly(1);
    bench.run(Millis(4_000));
    bench.unsweepable = Some(Epoch(0));
    bench.set_market(6);
    bench.mine_slowly(1);
    assert_eq!(bench.mempool_len(), SMALL / BATCH);
    bench
}

#[test]
fn consolidations_that_a_rise_has_stranded_are_replaced() {
    let mut bench = stranded();
    bench.unsweepable = None;
    bench.run(Millis(60_000));
    bench.mine_slowly(3);
    assert!(bench.coins_at(0).len() < KEPT + SMALL / 2);
}

#[test]
fn a_recycle_evicts_the_consolidations_that_a_rise_has_stranded() {
    let mut bench = stranded();
    // Its batches then straddle theirs.
    bench.deposit(0, &account(1), COIN / 2);
    bench.hand_over();
    bench.unsweepable = None;
    bench.run(Millis(60_000));
    bench.mine_slowly(3);
    assert_eq!(bench.coins_at(0).len(), 0);
    assert_is_sound(&bench);
}
