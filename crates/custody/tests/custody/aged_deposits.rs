//! A payment is forwarded for as long as its set can sign, and a reclaim costs no other payment anything.

use bitcoin::TxOut;
use chain::BURIED_DEPTH;
use chain::testing::account;
use deposits::status::deposits::DepositState;
use policy::tx::deposit::Deposit;
use policy::view::pool::AGED_AFTER_BLOCKS;
use primitives::{Millis, Sats};
use store::{MemoryStore, Store};
use vault::RECLAIM_AFTER_BLOCKS;

use crate::bench::{Bench, COIN, devices, open_script};
use crate::connectors::lasting;
use crate::deposits::credited;
use crate::forwarding::{GATHERING, LIMIT, mine, pay, reclaim, state};
use crate::forwards_attacked::{has_arrived, pay_many};

const RIPE: u32 = RECLAIM_AFTER_BLOCKS as u32;

fn without_a_quorum() -> Bench {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.down = devices(0..5);
    bench
}

fn let_pass(bench: &mut Bench, blocks: u32) {
    (0..blocks).for_each(|_| _ = bench.ledger.mine());
    bench.run(Millis(60_000));
    assert_eq!(bench.witness().basalt().block(), Some(bench.ledger.tip()));
}

fn end_the_outage(bench: &mut Bench) {
    bench.down.clear();
    bench.run(Millis(60_000) + GATHERING);
}

/// The outage ends while the payment is still a hundred blocks from being reclaimable.
#[test]
fn a_payment_during_six_days_without_a_quorum_is_credited_afterwards() {
    let mut bench = without_a_quorum();
    let deposit = pay(&mut bench, 0, 1, COIN, LIMIT);
    mine(&mut bench, 1);
    let_pass(&mut bench, RIPE - 100);
    assert!(matches!(state(&bench, &deposit), DepositState::AwaitingForward { .. }));

    bench.down.clear();
    mine(&mut bench, 2 * BURIED_DEPTH);
    assert_eq!(credited(&bench).len(), 1, "the outage has made it too old");
}

#[test]
fn a_crowd_that_could_be_reclaimed_is_forwarded_within_two_blocks() {
    let mut bench = without_a_quorum();
    let crowd = Vec::from_iter((0..20).map(|owner| pay(&mut bench, 0, owner, 400_000, LIMIT)));
    let_pass(&mut bench, RIPE + 100);

    end_the_outage(&mut bench);
    mine(&mut bench, 2);
    assert!(crowd.iter().all(|it| has_arrived(&bench, it)));
    mine(&mut bench, BURIED_DEPTH);
    assert_eq!(credited(&bench).len(), 20);
}

#[test]
fn a_payment_that_a_dear_market_has_aged_is_forwarded_when_it_falls() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.set_market(20);
    let deposit = pay(&mut bench, 0, 1, 400_000, Sats(4_000));
    let_pass(&mut bench, AGED_AFTER_BLOCKS + 1);
    assert!(!has_arrived(&bench, &deposit));

    bench.set_market(1);
    mine(&mut bench, 3);
    assert!(has_arrived(&bench, &deposit));
}

#[test]
fn nobody_waits_for_a_reclaim_that_underpays_or_pays_to_evict_it() {
    let mut bench = without_a_quorum();
    let [reclaimed, aged] = [(1, COIN), (2, 400_000)].map(|it| pay(&mut bench, 0, it.0, it.1, LIMIT));
    let_pass(&mut bench, RIPE);
    let home = TxOut { value: Sats(COIN - 300).into(), script_pubkey: open_script(0).to_p2wsh() };
    let slow = reclaimed.address(&bench.vault(0)).reclaim(&account(1), reclaimed.outpoint, Sats(COIN), home);
    let slow = bench.ledger.submit(slow).unwrap();

    end_the_outage(&mut bench);
    let young = pay(&mut bench, 0, 3, 400_000, LIMIT);
    mine(&mut bench, 4);

    assert!(has_arrived(&bench, &aged) && has_arrived(&bench, &young));
    assert!(bench.ledger.mempool().entries().any(|it| it.tx.compute_txid() == slow));
}

/// A miner has many aged payments, and reclaims one from whichever forward holds any, in the block that was to hold that forward.
#[test]
fn a_reclaim_in_every_block_holds_up_neither_young_payments_nor_a_larger_aged_one() {
    let mut bench = without_a_quorum();
    let miners = pay_many(&mut bench, 20, Sats(100_000), LIMIT);
    bench.mine(1);
    let aged = pay(&mut bench, 0, 1, COIN, LIMIT);
    let_pass(&mut bench, RIPE);
    end_the_outage(&mut bench);

    let (mut young, mut voided) = (Vec::new(), 0);
    for block in 0..8 {
        let paid = [2, 3, 4].map(|owner| pay(&mut bench, 0, owner, 400_000, LIMIT));
        young.extend(paid.into_iter().filter(|_| block < 6));
        let is_forwarded = |it: &&Deposit| bench.ledger.mempool().spender(&it.outpoint).is_some();
        if let Some(own) = miners.iter().find(is_forwarded) {
            let payments = paid.map(|it| bench.ledger.transaction(&it.outpoint.txid).unwrap().clone());
            let reclaim = reclaim(&bench, 0, 9, own);
            bench.ledger.mine_privately(payments.into_iter().chain([reclaim]));
            voided += 1;
        } else {
            bench.mine(1);
        }
        bench.run(GATHERING.times(2));
    }

    assert!(voided > 0 && has_arrived(&bench, &aged));
    assert!(young.iter().all(|it| has_arrived(&bench, it)));
}

#[test]
fn the_upgrade_takes_up_the_payments_that_release_0_2_0_gave_up_on() {
    let mut bench = without_a_quorum();
    let deposit = pay(&mut bench, 0, 1, COIN, LIMIT);
    let_pass(&mut bench, AGED_AFTER_BLOCKS + 1);
    bench.restart_all(|old| {
        let disk = MemoryStore::shared();
        for (table, key, value) in old.rows().into_iter().filter(|it| it.0 != "deposits/open") {
            disk.put(table, key, Some(value));
        }
        upgrade::from_0_2_0::migrate(&*disk);
        disk
    });

    end_the_outage(&mut bench);
    mine(&mut bench, 3);
    assert!(has_arrived(&bench, &deposit));
}

/// The reclaim pays too little to be mined, but miners take nothing that conflicts with it.
#[test]
fn a_reclaim_that_only_miners_see_holds_up_no_other_payment() {
    let mut bench = without_a_quorum();
    let [reclaimed, aged] = [(1, COIN), (2, 400_000)].map(|it| pay(&mut bench, 0, it.0, it.1, LIMIT));
    let_pass(&mut bench, RIPE);
    end_the_outage(&mut bench);
    assert!(bench.ledger.mempool().spender(&reclaimed.outpoint).is_some());

    let young = pay(&mut bench, 0, 3, 400_000, LIMIT);
    for _ in 0..12 {
        let mempool = bench.ledger.mempool();
        let void = mempool.spender(&reclaimed.outpoint).map(|it| it.txid);
        let others = mempool.entries().filter(|it| Some(it.txid) != void).map(|it| (*it.tx).clone());
        bench.ledger.mine_privately(Vec::from_iter(others));
        bench.run(GATHERING.times(3));
    }

    assert!(has_arrived(&bench, &young));
    assert!(has_arrived(&bench, &aged), "the void forward holds the connector");
}

/// The void payment is not the largest, so only the lots can find it. Young payments, if any, evict each void forward after one block.
#[test]
fn a_crowd_gets_past_a_reclaim_that_only_miners_see_and_the_fee_does_not_run_away() {
    for has_young_payments in [false, true] {
        let mut bench = without_a_quorum();
        let crowd = Vec::from_iter((0..6).map(|it| pay(&mut bench, 0, it, 400_000 + it as u64, LIMIT)));
        let_pass(&mut bench, RIPE);
        end_the_outage(&mut bench);

        let have_arrived = (0..300).any(|_| {
            if has_young_payments {
                pay(&mut bench, 0, 9, 400_000, LIMIT);
            }
            let mempool = bench.ledger.mempool();
            let void = mempool.spender(&crowd[0].outpoint);
            assert!(void.is_none_or(|it| it.fee.to_sat() < 15_000));
            let others = mempool.entries().filter(|it| Some(it.txid) != void.map(|it| it.txid));
            bench.ledger.mine_privately(Vec::from_iter(others.map(|it| (*it.tx).clone())));
            bench.run(GATHERING.times(2));
            crowd[1..].iter().all(|it| bench.ledger.coin(&it.outpoint).is_none())
        });
        assert!(have_arrived, "with young payments: {has_young_payments}");
    }
}

/// The reclaim would have to outbid the fee of the whole crowd's forward, and no later forward evicts that.
#[test]
#[should_panic(expected = "its owner cannot reclaim it")]
fn a_payment_can_be_reclaimed_although_the_market_has_left_its_forward_behind() {
    reclaim_from_a_stale_forward(|_| ());
}

#[test]
fn later_deposits_evict_such_a_forward_if_that_costs_them_nothing_and_its_payments_can_then_be_reclaimed() {
    reclaim_from_a_stale_forward(|bench| {
        mine(bench, 5);
        let later = pay_many(bench, 40, Sats(1_000_000), LIMIT);
        mine(bench, 1);
        let forward = bench.ledger.mempool().spender(&later[0].outpoint).unwrap();
        assert!(forward.tx.input.len() == 41 && forward.fee.to_sat() < 62 * forward.vbytes);
    });
}

fn reclaim_from_a_stale_forward(after_the_rise: fn(&mut Bench)) {
    let mut bench = lasting();
    let crowd = pay_many(&mut bench, 300, Sats(50_000), Sats(2_048));
    mine(&mut bench, 1);
    assert!(bench.ledger.mempool().spender(&crowd[0].outpoint).is_some());
    bench.set_market(60);
    after_the_rise(&mut bench);
    let_pass(&mut bench, RIPE);
    mine(&mut bench, 2);
    assert!(!has_arrived(&bench, &crowd[0]));

    let Deposit { outpoint, amount, .. } = crowd[0];
    let home = TxOut { value: Sats(amount.0 - 15_000).into(), script_pubkey: open_script(0).to_p2wsh() };
    let reclaim = crowd[0].address(&bench.vault(0)).reclaim(&account(9), outpoint, amount, home);

    bench.ledger.submit(reclaim).expect("its owner cannot reclaim it");
}
