//! Each saved withdrawal is paid once and in order, whatever Basalt does with the payouts.

use chain::{BURIED_DEPTH, Params};
use policy::tx::delay::Delay;
use primitives::{Millis, Sats, Seq};
use store::MemoryStore;

use crate::bench::{Bench, COIN};

#[test]
fn a_withdrawal_is_paid_when_it_is_sealed_and_not_before() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.record(&[40_000, 40_000]);
    bench.mine(2);
    assert!(bench.signed.is_empty());

    bench.network.seal_deep(&mut bench.chain);
    bench.run(Millis(50));
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
    let payment = bench.witness().payouts().of(Seq(1)).unwrap().payment(Seq(1)).unwrap();
    assert_eq!(bench.ledger.coin(&payment).unwrap().output, bench.requested[1]);
}

#[test]
fn each_seal_replaces_the_pending_payout_with_a_longer_one() {
    let mut bench = Bench::new(&[COIN; 5]);
    for _ in 0..6 {
        bench.save(&[50_000; 20]);
        assert_eq!(bench.mempool_len(), 1);
    }
    assert_eq!(bench.signed.len(), 6);
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn whichever_version_is_mined_the_rest_follows_once() {
    for mined_version in 0..3 {
        // The versions need different coins, so only the baton makes them conflict.
        let mut bench = Bench::new(&[COIN; 8]);
        let mut branches = Vec::new();
        for _ in 0..3 {
            bench.save(&[COIN * 3 / 2, 70_000]);
            branches.push(bench.ledger.plan_block(0));
        }
        bench.ledger.adopt(&branches[mined_version]).unwrap();
        bench.run(Millis(100));
        for rival in bench.signed.clone().iter().take(3) {
            assert!(bench.ledger.submit((**rival).clone()).is_err());
        }
        bench.mine(1);
        assert_eq!(bench.paid(), bench.requested);
    }
}

#[test]
fn payouts_that_a_basalt_reorg_undid_are_not_paid_again() {
    let mut bench = Bench::new(&[COIN; 5]);
    for _ in 0..3 {
        bench.save(&[COIN / 2, 30_000]);
        bench.mine(1);
    }
    bench.ledger.reorg(3).unwrap();
    bench.run(Millis(200));
    assert_eq!(bench.witness().payouts().of(Seq(0)).unwrap().mined_at, None);

    bench.save(&[44_000]);
    bench.mine(2);
    assert_eq!(bench.paid(), bench.requested);
    for (seq, requested) in (0..).map(Seq).zip(&bench.requested) {
        let payment = bench.witness().payouts().of(seq).unwrap().payment(seq).unwrap();
        assert_eq!(&bench.ledger.coin(&payment).unwrap().output, requested);
    }
}

#[test]
fn signers_that_all_lose_their_disks_go_on_from_what_basalt_shows() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.save(&[COIN, 30_000]);
    bench.mine(1);
    bench.save(&[COIN, 30_000]);
    bench.restart_all(|_| MemoryStore::shared());
    bench.save(&[COIN, 30_000]);
    bench.mine(2);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_backlog_fills_one_payout_a_block_and_drains_in_order() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.save(&[10_000; 3_000]);
    let pending: Vec<u64> = bench.ledger.mempool().entries().map(|entry| entry.vbytes).collect();
    assert!(matches!(pending[..], [99_957..=100_000]), "{pending:?}");
    bench.run(Millis(600));
    assert_eq!(bench.delay(), Some(Delay::Full));
    bench.mine(2);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_handover_in_a_backlog_takes_along_what_the_next_payout_needs_before_any_sweep() {
    let mut bench = Bench::new(&[COIN; 100]);
    bench.record(&[80_000; 4_000]);
    bench.hand_over();
    assert!(bench.paid().len() > 2_250);
    bench.mine(1);
    assert_eq!(bench.paid().len(), bench.requested.len());
}

#[test]
fn a_withdrawal_that_needs_more_inputs_than_fit_is_paid_in_full_and_in_its_turn() {
    let mut bench = Bench::new(&[COIN; 4_000]);
    bench.save(&[20_000, 3_900 * COIN, 20_000]);
    bench.mine(1);
    bench.run(Millis(600));
    assert_eq!(bench.delay(), Some(Delay::Gathering));
    bench.mine(4);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_withdrawal_of_four_fifths_of_eight_thousand_coins_takes_four_blocks() {
    let mut bench = Bench::new(&[COIN; 8_000]);
    bench.save(&[20_000, 6_400 * COIN]);
    bench.mine(4);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_pending_payout_is_bumped_when_the_market_rises() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.save(&[60_000]);
    bench.set_market(450);
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_bump_outbids_every_pending_payout_whose_coins_it_needs() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.save(&[60_000; 500]);
    bench.mine(1);
    bench.set_market(20);
    bench.save(&[2 * COIN]);
    bench.mine(1);
    // Both are pending again, and only the first is under the market.
    bench.ledger.reorg(2).unwrap();
    bench.set_market(10);
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn after_the_market_falls_new_payments_wait_one_block_for_the_new_rate() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.set_market(450);
    bench.save(&[60_000]);
    bench.set_market(5);
    bench.save(&[60_000; 10]);
    bench.mine(1);
    assert!(bench.ledger.mempool().entries().all(|entry| entry.rate().sat_per_kvb() < 6_000));
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn an_empty_reserve_delays_payments_until_someone_tops_it_up() {
    let mut bench = Bench::with(&[COIN; 5], 0, Params::default());
    bench.set_market(50);
    bench.save(&[60_000]);
    assert_eq!(bench.delay(), Some(Delay::ReserveEmpty));
    assert!(bench.signed.is_empty());

    bench.send(&[bench.vault(0).output(Sats(100_000))]);
    bench.mine(BURIED_DEPTH + 1);
    assert_eq!(bench.paid(), bench.requested);
    let balance = bench.balance();
    assert_eq!(balance.held.0, bench.held());
    assert_eq!(
        (balance.owed.0, balance.shortfall.0),
        (5 * COIN - 60_000 - bench.chain.tip_header().fees.0, 0)
    );
}
