//! Recycles that take many blocks and more fee outputs than one payout makes, on a Basalt that is small enough to play them quickly.

use std::collections::BTreeSet;

use basalt::Rules;
use bitcoin::Transaction;
use books::coins::CONNECTOR;
use chain::Params;
use chain::testing::{Setup, account};
use cosign::protocol::message::{Message, SessionProposal};
use policy::tx::proposal::Terms;
use primitives::{Epoch, Millis, Sats, VBytes};
use vault::SpendPath;

use crate::bench::{Bench, COIN, devices};
use crate::recycling::finish;

/// Such a block holds ten sweeps by the key path.
const BLOCK: u64 = 5_700;
/// One payout funds 47 of these.
const BATCH: usize = 7;
const COINS: usize = 700;
/// It pays for two fifths of what the script would need.
const RESERVE: u64 = 4_000_000;

fn handed_over(max_block_vbytes: u64, reserve: u64, reserve_target: Sats) -> Bench {
    let rules = Rules { max_block_vbytes, ..Rules::default() };
    let params = Params { max_tx_size: VBytes(8_100), reserve_target, ..Params::default() };
    let mut bench = Bench::with_rules(rules, &Setup::default().weights, &[COIN; COINS], reserve, params);
    bench.elect();
    bench.run(Millis(600));
    bench.ledger.mine();
    bench
}

/// The amounts of the fee outputs that Basalt has mined, oldest first.
fn fee_outputs(bench: &Bench) -> Vec<u64> {
    let old = bench.vault(0);
    let mined = (1..=bench.ledger.height()).flat_map(|it| bench.ledger.block_at(it).unwrap().txdata.clone());
    let sent_back = mined.flat_map(|tx| tx.output).filter(|it| it.script_pubkey == *old.script_pubkey());
    sent_back.map(|it| it.value.to_sat()).filter(|&sats| sats != CONNECTOR.0).collect()
}

#[test]
fn sweeps_fill_every_block_until_the_last_and_each_batch_is_funded_and_signed_once() {
    let with_signers_down = (3 * BLOCK, RESERVE, devices([0, 1, 6, 11]));
    for (block, reserve, down) in [(BLOCK, COIN, devices([])), with_signers_down] {
        let mut bench = handed_over(block, reserve, Sats::ZERO);
        bench.down = down;
        let left = |bench: &Bench| bench.coins_at(0).iter().filter(|&&sats| sats == COIN).count();
        let batches = left(&bench).div_ceil(BATCH);
        while left(&bench) > 0 {
            bench.run(Millis(4_000));
            bench.ledger.mine();
            assert!(bench.mempool_len() > 0 || left(&bench) == 0, "{} coins wait for nothing", left(&bench));
        }
        let sweeps = bench.signed.iter().filter(|tx| tx.output.len() == 1).count();
        assert_eq!((fee_outputs(&bench).len(), sweeps), (batches, batches));
    }
}

#[test]
fn a_device_that_lets_a_few_sweeps_through_does_not_put_off_the_larger_fee_outputs() {
    let mut bench = handed_over(BLOCK, RESERVE, Sats::ZERO);
    bench.unsweepable = Some(Epoch(0));
    for _ in 0..4 {
        bench.run(Millis(600));
        for batch in 0..3 {
            let terms = bench.most_expensive_sweep(0, batch, SpendPath::KeyPath).unwrap();
            bench.ledger.submit(bench.signed_for(Terms::Sweep(terms)).unwrap()).unwrap();
        }
        bench.mine(1);
    }
    let made = fee_outputs(&bench);
    assert_eq!(made.last(), Some(&(2 * made[0])));
}

#[test]
fn sweeps_that_the_market_stops_in_full_flow_get_larger_fee_outputs() {
    let mut bench = handed_over(BLOCK, COIN, Sats::ZERO);
    bench.mine_slowly(3);
    bench.set_market(400);
    bench.mine_slowly(6);
    finish(&mut bench);
    assert!(!bench.coins_at(0).contains(&COIN));
}

#[test]
fn a_withdrawal_that_waits_for_pending_sweeps_funds_no_others_from_below_the_floor() {
    let mut bench = handed_over(BLOCK, COIN, Sats(5 * COIN));
    bench.run(Millis(600));
    bench.save(&[40 * BATCH as u64 * COIN]);
    bench.mine_slowly(8);
    assert_eq!((fee_outputs(&bench).len(), bench.paid()), (40, bench.requested));
}

#[test]
fn the_reserve_stays_above_its_floor_while_a_withdrawal_waits_for_pending_sweeps() {
    // The floor is a quarter of the target.
    let mut bench = handed_over(BLOCK, COIN, Sats(4 * (COIN - 700_000)));
    bench.run(Millis(600));
    bench.save(&[250 * COIN]);
    while bench.paid().is_empty() {
        bench.mine_slowly(1);
        assert!(bench.balance().reserve >= Sats(COIN - 700_000) && bench.ledger.height() < 20);
    }
}

#[test]
fn no_backup_steps_in_while_batches_are_funded_as_fast_as_they_are_signed() {
    let mut bench = handed_over(BLOCK, COIN, Sats::ZERO);
    bench.job_time = Millis(100);
    for _ in 0..9 {
        bench.run(Millis(3_000));
        bench.ledger.mine();
    }
    assert!(fee_outputs(&bench).len() > 60);
    let sweeps = Vec::from_iter(bench.signed.iter().filter(|tx| tx.output.len() == 1));
    let different = BTreeSet::from_iter(sweeps.iter().map(|tx| tx.input[0].previous_output));
    assert_eq!(sweeps.len(), different.len());
}

/// Forty batches whose fee outputs have just been mined. The coordinator takes two blocks to hold `pending` sweeps by the key path.
fn funded(has_newest_rules: bool, pending: u64) -> Bench {
    funded_with(has_newest_rules, pending, Params::default())
}

fn funded_with(has_newest_rules: bool, pending: u64, params: Params) -> Bench {
    let params =
        Params { max_tx_size: VBytes(8_100), max_cluster_size: VBytes(pending * 514 / 20), ..params };
    let coins = Vec::from_iter((0..40 * BATCH as u64).map(|rank| COIN - rank));
    let mut bench = if has_newest_rules { Bench::newest } else { Bench::with }(&coins, COIN, params);
    bench.elect();
    bench.run(Millis(600));
    bench.ledger.mine();
    bench
}

fn sweeps(bench: &Bench) -> Vec<&Transaction> {
    bench.signed.iter().filter(|tx| tx.output.len() == 1).map(|tx| &**tx).collect()
}

/// The fee rates of the pending sweeps, in whole sat/vB.
fn pending_rates(bench: &Bench) -> Vec<u64> {
    let pending = bench.ledger.mempool().entries().filter(|it| it.tx.output.len() == 1);
    pending.map(|it| it.fee.to_sat() / it.tx.vsize() as u64).collect()
}

#[test]
fn a_rise_of_the_market_has_only_two_blocks_of_sweeps_signed_again_and_that_at_once() {
    let mut bench = funded(true, 10);
    // The last pass has just found nothing to do.
    bench.run(Millis(1_000));
    assert_eq!(pending_rates(&bench), [5; 10]);

    bench.set_market(6);
    assert_eq!(pending_rates(&bench), [6; 10]);
    assert_eq!(sweeps(&bench).len(), 20);
    finish(&mut bench);
    assert_eq!(bench.coins_at(0), [0; 0]);
}

/// A deposit reaches the old address while every sweep is pending, and the market then rises.
fn after_a_late_deposit_and_a_rise(has_newest_rules: bool) -> Bench {
    let mut bench = funded(has_newest_rules, 100);
    bench.run(Millis(1_000));
    bench.ledger.set_market_rate(basalt::Rate::from_sat_per_vb(20));
    bench.deposit(0, &account(1), COIN / 2);
    bench.ledger.mine();
    assert!(bench.coins_at(0).contains(&(COIN / 2)) && bench.mempool_len() > 30);
    bench.ledger.set_market_rate(basalt::Rate::from_sat_per_vb(6));
    bench.run(Millis(2_000));
    bench
}

#[test]
fn a_late_deposit_leaves_all_batches_but_the_last_as_they_were() {
    let bench = after_a_late_deposit_and_a_rise(true);
    let (sweeps, pending) = (sweeps(&bench), bench.mempool_len());
    let inputs = BTreeSet::from_iter(
        sweeps
            .iter()
            .map(|tx| &tx.input)
            .map(|inputs| Vec::from_iter(inputs.iter().map(|it| it.previous_output))),
    );
    assert!(sweeps.len() >= 2 * pending - 2 && inputs.len() <= pending + 2, "{} of {pending}", inputs.len());
}

#[test]
fn where_a_late_deposit_moves_every_batch_no_stranded_sweep_is_paid_for_twice() {
    let bench = after_a_late_deposit_and_a_rise(false);
    let rates = pending_rates(&bench);
    assert!(rates.len() > 30 && rates.iter().filter(|&&it| it != 6).count() <= 2, "{rates:?}");
    assert!(bench.answers.iter().all(|(_, answer)| answer.is_ok()));
}

#[test]
fn a_batch_that_nobody_signs_holds_up_no_other() {
    let mut bench = funded(true, 100);
    bench.intercepts = Box::new(|_, message| {
        let (Message::Proposal(proposal) | Message::SessionProposal(SessionProposal { proposal, .. })) =
            message
        else {
            return false;
        };
        matches!(proposal.terms, Terms::Sweep(terms) if terms.batch == 0)
    });
    bench.run(Millis(45_000));
    assert!(bench.mempool_len() > 30);
}

#[test]
fn where_signing_is_slow_beside_the_blocks_sweeps_outlast_a_second_rise_and_payouts_stay_ahead_of_them() {
    for (basalt_block_seconds, signed) in [(600, 3), (10, 2)] {
        let mut bench = funded_with(true, 10, Params { basalt_block_seconds, ..Params::default() });
        bench.run(Millis(1_000));
        bench.set_market(15);
        bench.save(&[COIN / 2]);
        let rate_of = |it: &basalt::Entry| it.fee.to_sat() * 1_000 / it.vbytes;
        let best = bench.ledger.mempool().entries().max_by_key(|it| rate_of(it)).unwrap();
        assert!(best.tx.output.len() > 1);

        bench.set_market(17);
        assert_eq!((pending_rates(&bench), sweeps(&bench).len()), (vec![17; 10], signed * 10));
    }
}
