//! Merging small coins at the baton's address, on a Basalt whose transactions are small enough to play that quickly.

use basalt::Rate;
use bitcoin::Transaction;
use chain::testing::account;
use chain::{BURIED_DEPTH, Params};
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use policy::tx::sweep::SweepTerms;
use primitives::{Epoch, FeeRate, Millis, Sats, VBytes};
use vault::{SpendPath, Tier};

use crate::bench::{Bench, COIN, devices};
use crate::recycling::finish;

const BATCH: usize = 7;
/// One payout can spend fewer.
const KEPT: usize = 143;
const BATCHES: usize = 10;

fn params() -> Params {
    Params { max_tx_size: VBytes(8_100), ..Params::default() }
}

/// The baton, the large coins, and `small` others.
fn coins(small: usize) -> Vec<u64> {
    [vec![COIN; 1 + KEPT], vec![COIN / 100; small]].concat()
}

/// A payout has sent the fee outputs, and the signers have yet to see it mined.
fn funded() -> Bench {
    let mut bench = Bench::newest(&coins(BATCHES * BATCH), COIN, params());
    bench.run(Millis(600));
    assert_eq!(bench.mempool_len(), 1);
    bench.ledger.mine();
    bench
}

fn sweeps(bench: &Bench) -> Vec<&Transaction> {
    bench.signed.iter().filter(|tx| tx.output.len() == 1).map(|tx| &**tx).collect()
}

fn has_no_alarm(bench: &Bench) -> bool {
    bench.nodes.values().all(|it| it.alarm().is_none())
}

#[test]
fn the_small_coins_are_merged_by_the_key_path_and_cost_the_reserve_only_the_fees() {
    let mut bench = funded();
    finish(&mut bench);

    assert!(sweeps(&bench).iter().all(|tx| bench.spend_path_of(0, tx) == SpendPath::KeyPath));
    assert!(bench.coins_at(0).len() < 1 + KEPT + BATCH && has_no_alarm(&bench));
    let (balance, opening) = (bench.balance(), coins(BATCHES * BATCH).iter().sum::<u64>());
    assert_eq!((balance.held.0, balance.fee_outputs), (bench.held(), Sats::ZERO));
    assert_eq!(balance.owed.0, opening - COIN);
    assert!(opening - bench.held() < 100 * 5 * (BATCHES * BATCH) as u64);
}

#[test]
fn nothing_is_merged_under_older_rules_in_a_dear_market_or_from_a_small_reserve() {
    let coins = coins(BATCHES * BATCH);
    let dear = Params { fee_cap: FeeRate::from_sat_per_vb(49), ..params() };
    let benches = [
        Bench::with(&coins, COIN, params()),
        Bench::newest(&coins, COIN, dear),
        Bench::newest(&coins, 2_000_000, params()),
    ];
    for mut bench in benches {
        bench.save(&[COIN / 2]);
        finish(&mut bench);
        assert_eq!(
            (bench.paid().len(), sweeps(&bench).len(), bench.balance().fee_outputs),
            (1, 0, Sats::ZERO)
        );
    }
}

#[test]
fn a_spike_funds_no_consolidation() {
    let mut bench = Bench::newest(&coins(BATCH - 1), COIN, params());
    bench.mine(BURIED_DEPTH);
    bench.set_market(50);
    bench.deposit(0, &account(1), COIN / 100);
    bench.mine_slowly(3);
    assert_eq!((sweeps(&bench).len(), bench.balance().fee_outputs), (0, Sats::ZERO));

    bench.set_market(5);
    finish(&mut bench);
    assert_eq!(sweeps(&bench).len(), 1);
}

#[test]
fn the_largest_payout_conflicts_with_no_pending_consolidation() {
    let mut bench = Bench::newest(&[COIN; 1 + KEPT + BATCHES * BATCH], COIN, params());
    bench.run(Millis(600));
    bench.mine(1);
    bench.run(Millis(600));
    bench.save(&[200 * COIN]);
    bench.run(Millis(600));

    assert!(bench.signed.last().unwrap().input.len() > 130);
    assert_eq!(bench.mempool_len(), BATCHES + 1);
    finish(&mut bench);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_small_payout_that_needs_a_coin_of_a_stranded_consolidation_evicts_it() {
    // A batch is then larger than the least allowance.
    let (params, kept, batch) = (Params { max_tx_size: VBytes(70_100), ..params() }, 1_230, 69);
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
    assert_eq!((bench.paid().len(), bench.mempool_len()), (2, 1));

    bench.save(&[COIN]);
    bench.mine_slowly(2);
    assert!(bench.paid() == bench.requested && bench.mempool_len() == 0);
}

#[test]
fn hostile_devices_can_burn_a_fee_output_only_by_the_key_path_and_with_a_whole_batch() {
    let mut bench = funded();
    bench.mute = devices(0..15);
    bench.run(Millis(600));
    for spend_path in [SpendPath::OneKey(0), SpendPath::Script { tier: Tier::Normal, members: 2 }] {
        assert_eq!(bench.most_expensive_sweep(0, 0, spend_path), Err(Refusal::Unfunded));
    }
    assert_eq!(bench.most_expensive_sweep(0, BATCHES as u16, SpendPath::KeyPath), Err(Refusal::Unfunded));

    let terms = bench.most_expensive_sweep(0, 0, SpendPath::KeyPath).unwrap();
    assert_eq!(bench.signed_for(Terms::Sweep(terms)).unwrap().input.len(), 1 + BATCH);
    assert!(terms.fee < Sats(bench.balance().fee_outputs.0 / BATCHES as u64));
    let more = SweepTerms { fee: terms.fee + Sats(1), ..terms };
    assert_eq!(bench.signed_for(Terms::Sweep(more)), Err(Refusal::OverBudget));
}

#[test]
fn fee_outputs_that_the_key_path_never_came_for_are_recycled_with_the_other_coins() {
    let mut bench = funded();
    bench.down = devices([0, 1, 6, 11]);
    bench.mine_slowly(2);
    assert!(sweeps(&bench).is_empty() && bench.mempool_len() == 0);

    bench.hand_over();
    assert_eq!(finish(&mut bench), 1);
    assert_eq!((bench.coins_at(0), bench.balance().fee_outputs), (vec![], Sats::ZERO));
    assert!(has_no_alarm(&bench));
}

#[test]
fn a_recycle_that_begins_beside_pending_consolidations_leaves_nothing_behind() {
    let mut bench = funded();
    bench.run(Millis(600));
    bench.hand_over();
    finish(&mut bench);
    assert_eq!((bench.coins_at(0), bench.balance().fee_outputs), (vec![], Sats::ZERO));
    assert!(has_no_alarm(&bench));
}

#[test]
fn a_consolidated_deposit_is_credited_once_although_a_reorg_puts_the_handover_ahead_of_it() {
    let mut bench = funded();
    bench.mute = devices(0..15);
    bench.run(Millis(600));
    bench.elect();
    bench.run(Millis(600));
    let handover = bench.signed_for(Terms::Payout(bench.payout_terms())).unwrap();
    let deposit = bench.deposit(0, &account(1), COIN / 200);
    let paid = bench.ledger.transaction(&deposit.txid).unwrap().clone();
    bench.mine(1);
    let terms = bench.most_expensive_sweep(0, 0, SpendPath::KeyPath).unwrap();
    let consolidation = bench.signed_for(Terms::Sweep(terms)).unwrap();
    assert!(consolidation.input.iter().any(|it| it.previous_output == deposit));

    bench.ledger.reorg(1).unwrap();
    bench.ledger.clear_mempool();
    bench.ledger.set_market_rate(Rate::from_sat_per_vb(1));
    for tx in [handover, paid, consolidation] {
        bench.ledger.submit(tx).unwrap();
        bench.mine(1);
    }
    assert!(bench.balance().uncredited > Sats::ZERO && has_no_alarm(&bench));

    bench.mute.clear();
    bench.mine_slowly(4 + BURIED_DEPTH);
    let credits = (0..).map_while(|number| chain::Peg::credit(bench.witness().peg(), number));
    assert_eq!(Vec::from_iter(credits.map(|it| (it.deposit, it.account))), [(deposit, account(1).key())]);
}
