//! Hostile signers try to misuse the exceptions in thrift, sessions that outlast a block, and backups that give way.

use std::cell::Cell;
use std::rc::Rc;

use bitcoin::{OutPoint, Transaction};
use chain::Params;
use chain::testing::account;
use cosign::protocol::message::Message;
use policy::tx::delay::Delay;
use policy::tx::forward::ForwardTerms;
use policy::tx::joint::JointTerms;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use policy::tx::sweep::SweepTerms;
use primitives::{Epoch, FeeRate, Millis, Sats};
use vault::{AddressTerms, SpendPath};

use crate::bench::{Bench, COIN, TICK, devices, members};
use crate::forwarding::pay_to;
use crate::joint::undo_payment;
use crate::thrift::verdict;

#[test]
fn blocks_in_which_a_withdrawal_waits_for_a_sweep_are_no_stall_of_the_payouts() {
    let mut bench = Bench::with(&[COIN; 20], COIN, Params::default());
    bench.unsweepable = Some(Epoch(0));
    bench.hand_over();
    bench.save(&[15 * COIN]);
    bench.mine_slowly(4);
    assert_eq!((bench.delay(), bench.mempool_len()), (Some(Delay::AwaitingSweeps), 0));

    for _ in 0..4 {
        // A price this high is worth posting, so the policy allows the payout.
        let (rate, fee) = (FeeRate::from_sat_per_kvb(7_250), Sats(15_000));
        let terms = PayoutTerms { rate, fee, ..bench.payout_terms() };
        assert_eq!(verdict(&mut bench, 0, Terms::Payout(terms)), Err(Refusal::Wasteful));
        bench.mine(1);
        bench.run(Millis(3_000));
    }
}

/// It is the same transaction by any spend path, so only its fee shows devices what it pays for.
#[test]
fn one_device_gets_a_joint_forward_signed_only_at_the_fair_fee() {
    let (mut bench, _) = undo_payment(Bench::with_connector(&[COIN; 5]), 1, |bench| {
        pay_to(bench, 1, AddressTerms::numbered(account(1).key(), Sats(4_096), 7), 5 * COIN)
    });
    bench.set_market(40);
    bench.run(Millis(30_000));
    let Terms::Joint(JointTerms { forward: fair, .. }) = bench.proposals.pop().unwrap().terms else {
        panic!()
    };
    bench.mute = devices(0..15);
    for signers in [Epoch(1), Epoch(0)] {
        let [same, higher, double, fourfold] = [100, 125, 200, 400].map(|percent| {
            let forward = ForwardTerms { fee: Sats(fair.fee.0 * percent / 100), ..fair.clone() };
            Terms::Joint(JointTerms { signers, forward })
        });
        let verdicts = [same, higher, double].map(|terms| verdict(&mut bench, 0, terms));
        assert_eq!(verdicts, [Ok(()), Err(Refusal::Wasteful), Err(Refusal::Wasteful)]);
        assert_eq!(bench.signed_for(fourfold).err(), Some(Refusal::FeeTooHigh));
    }
}

const DEADLINE: u32 = 10;

fn with_early_deadline() -> Bench {
    Bench::with(&[COIN; 20], COIN, Params { emergency_delay_blocks: DEADLINE, ..Params::default() })
}

/// Whether a spend of `coin` is signed within a minute, while Basalt has a block every 700 ms.
fn is_spent_beside_quick_blocks(bench: &mut Bench, coin: OutPoint) -> bool {
    (0..85).any(|_| {
        bench.ledger.mine();
        bench.run(Millis(700));
        bench.signed.iter().flat_map(|tx| &tx.input).any(|it| it.previous_output == coin)
    })
}

#[test]
fn sweeps_that_outlast_blocks_at_an_address_that_hangs_do_not_shut_out_the_next_address() {
    let mut bench = with_early_deadline();
    bench.unsweepable = Some(Epoch(0));
    bench.hand_over();
    bench.mine(DEADLINE + 2);
    bench.hand_over();
    let late = bench.deposit(1, &account(1), 10 * COIN);

    assert!(is_spent_beside_quick_blocks(&mut bench, late));
}

#[test]
fn the_last_coordinator_pays_by_the_emergency_leaf_although_its_signing_outlasts_blocks() {
    for is_sealed in [false, true] {
        let mut bench = with_early_deadline();
        bench.mine(DEADLINE + 1);
        (bench.hung, bench.mute) = (&devices(0..7) | &members(1..4), devices(0..14));
        bench.record(&[50_000]);
        bench.grow(4);
        if is_sealed {
            bench.network.seal_deep(&mut bench.chain);
        }
        let baton = bench.witness().basalt().baton().unwrap().outpoint;

        assert!(is_spent_beside_quick_blocks(&mut bench, baton));
        bench.mine(1);
        assert_eq!(bench.paid(), bench.requested);
    }
}

/// The first four sweepers keep their sweeps back, and a member stalls the session of each backup until they have broadcast its batch.
#[test]
fn each_time_that_hostile_sweepers_make_a_backup_give_way_costs_them_a_sweep() {
    let mut bench = Bench::with(&[COIN; 600], COIN, Params::default());
    bench.elect();
    bench.run(TICK);
    (bench.mute, bench.hung) = (devices(11..15), members([0]));
    bench.mine(1);
    let fair = |batch| {
        let terms = bench.most_expensive_sweep(0, batch, SpendPath::KeyPath).ok()?;
        let fee = Sats(6 * bench.signed_for(Terms::Sweep(terms)).ok()?.vsize() as u64);
        bench.signed_for(Terms::Sweep(SweepTerms { fee, ..terms })).ok()
    };
    let kept_back = Vec::from_iter((0..).map_while(fair));
    assert_eq!(kept_back.len(), 6);

    let (has_stepped_in, honest) = (Rc::new(Cell::new(false)), devices(1..11));
    let seen = has_stepped_in.clone();
    bench.intercepts = Box::new(move |from, it| {
        seen.update(|was| was || (honest.contains(&from) && matches!(it, Message::NonceRequest(_))));
        false
    });
    let mut released = 0;
    let ticks = (0..2_400).position(|_| {
        bench.run(TICK);
        let is_free =
            |it: &&Transaction| bench.ledger.mempool().spender(&it.input[0].previous_output).is_none();
        let Some(next) = kept_back.iter().find(is_free) else { return true };
        if has_stepped_in.take() {
            bench.ledger.submit(next.clone()).unwrap();
            released += 1;
        }
        false
    });
    assert!(ticks.is_some() && released > 1, "{ticks:?} ticks, and {released} hostile sweeps");
}

#[test]
fn a_leader_that_leaves_room_in_a_full_payout_holds_back_at_most_a_64th_of_its_payments() {
    let paid = |before_it_hangs: usize| {
        let mut bench = Bench::new(&[100 * COIN; 5]);
        bench.save(&vec![50_000; before_it_hangs]);
        bench.hung = devices(0..4);
        bench.save(&[50_000; 200]);
        bench.run(Millis(5_000));
        bench.mine(1);
        bench.paid().len()
    };
    let full = paid(2_200);
    for room in [full / 100, full / 60] {
        assert!(64 * paid(full - room) >= 63 * full);
    }
}
