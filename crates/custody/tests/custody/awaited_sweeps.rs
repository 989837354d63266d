//! A sweep that someone waits for is as urgent as a payout. Any other is cheap, and waits out a spike.

use basalt::{Rate, filler};
use bitcoin::{Amount, OutPoint, TxOut};
use chain::Params;
use chain::testing::{account, device};
use cosign::protocol::message::Message;
use policy::tx::delay::Delay;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use primitives::{Millis, Sats};
use vault::SpendPath;

use crate::bench::{Bench, COIN, TICK, devices, members};

fn vault(coins: usize, params: Params) -> Bench {
    Bench::newest(&[&[10 * COIN][..], &vec![COIN; coins]].concat(), 10 * COIN, params)
}

/// Strangers keep two blocks' worth in the mempool at 20 sat/vB, so the estimate for 25 blocks stays at 5.
fn crowd(bench: &mut Bench) {
    while bench.ledger.mempool().vbytes() < 2_000_000 {
        for (vbytes, rate) in [[(94_000, 20); 10], [(5_800, 19); 10], [(100, 19); 10]].concat() {
            bench.send_at(&[filler::padding(vbytes)], Some(rate));
        }
    }
}

/// Blocks take nothing under `rate`, and no estimate shows that.
fn mine_over(bench: &mut Bench, rate: u64) {
    let market = bench.ledger.market_rate();
    bench.run(Millis(4_000));
    bench.ledger.set_market_rate(Rate::from_sat_per_vb(rate));
    bench.ledger.mine();
    bench.ledger.set_market_rate(market);
}

fn mine_a_crowded_block(bench: &mut Bench) {
    crowd(bench);
    bench.run(Millis(4_000));
    bench.ledger.mine();
    crowd(bench);
}

fn blocks_until(bench: &mut Bench, mine: impl Fn(&mut Bench), is_done: impl Fn(&Bench) -> bool) -> u32 {
    let is_done_after = |_: &u32| {
        mine(bench);
        is_done(bench)
    };
    (1..=30).find(is_done_after).expect("it is held up")
}

fn is_paid(bench: &Bench) -> bool {
    bench.paid() == bench.requested
}

fn deposit_late(bench: &mut Bench, rate: u64) -> OutPoint {
    let script_pubkey = chain::deposit_memo(&[(account(1).key(), Sats(COIN / 20))]);
    let outputs = [bench.vault(0).output(Sats(COIN / 20)), TxOut { value: Amount::ZERO, script_pubkey }];
    bench.send_at(&outputs, Some(rate))
}

fn after_a_crowded_handover() -> Bench {
    let mut bench = vault(300, Params::default());
    crowd(&mut bench);
    bench.run(Millis(1_200));
    bench.elect();
    mine_a_crowded_block(&mut bench);
    bench.run(Millis(1_200));
    bench
}

#[test]
fn in_full_blocks_only_the_sweep_that_a_withdrawal_needs_bids_for_the_next() {
    let mut bench = after_a_crowded_handover();
    let left = bench.coins_at(0).len();
    bench.save(&[60 * COIN, 10_000]);
    assert_eq!(blocks_until(&mut bench, mine_a_crowded_block, is_paid), 2);
    assert_eq!(bench.coins_at(0).len(), left - 98 - 1, "a batch and its fee output");
}

#[test]
fn so_does_that_of_a_late_deposit() {
    let mut bench = after_a_crowded_handover();
    let deposit = deposit_late(&mut bench, 30);
    mine_a_crowded_block(&mut bench);
    assert_eq!(
        blocks_until(&mut bench, mine_a_crowded_block, |it| it.ledger.confirmed(&deposit).is_none()),
        1
    );
}

#[test]
fn an_awaited_sweep_that_blocks_leave_out_doubles_its_rate_every_two() {
    let mut bench = vault(300, Params::default());
    bench.hand_over();
    bench.save(&[60 * COIN]);
    let left = bench.coins_at(0).iter().sum::<u64>();
    let has_moved = |it: &Bench| it.coins_at(0).iter().sum::<u64>() < left - COIN;
    assert_eq!(blocks_until(&mut bench, |it| mine_over(it, 20), has_moved), 5);
}

#[test]
fn any_other_is_raised_by_a_quarter_every_three() {
    let mut bench = vault(300, Params::default());
    bench.hand_over();
    let has_moved = |it: &Bench| !it.coins_at(0).contains(&COIN);
    assert_eq!(blocks_until(&mut bench, |it| mine_over(it, 7), has_moved), 7);
}

/// The market jumps just as Basalt mines the handover, with its fee outputs.
fn handed_over_into_a_spike(mut bench: Bench, calm: u64, spike: u64) -> Bench {
    bench.set_market(calm);
    bench.elect();
    bench.run(TICK);
    bench.ledger.mine();
    bench.ledger.set_market_rate(Rate::from_sat_per_vb(spike));
    bench
}

#[test]
fn funded_sweeps_that_nobody_waits_for_sit_out_a_market_over_the_cap() {
    let mut bench = handed_over_into_a_spike(vault(300, Params::default()), 110, 1_200);
    let left = bench.coins_at(0);
    for _ in 0..4 {
        bench.mine_slowly(1);
        let terms = Terms::Sweep(bench.most_expensive_sweep(0, 0, SpendPath::KeyPath).unwrap());
        let proposal = custody::testing::draft(bench.witness(), &bench.chain, terms).unwrap().proposal;
        let (hostile, judge) = (device(0).key(), device(7).key());
        let request = Message::SessionProposal(bench.second_round(hostile, judge, &proposal));
        bench.answers.clear();
        bench.post(hostile, &[judge], &request);
        bench.run(Millis(1_200));
        assert!(bench.answers.contains(&(judge, Err(Refusal::Wasteful))));
    }
    let bound = bench.witness().reserve().sweep_bound(&bench.chain, (&bench.vault(0)).into());
    assert_eq!((bench.coins_at(0), bound), (left, Some(Delay::OverCap)));

    bench.save(&[60 * COIN]);
    assert!(blocks_until(&mut bench, |it| it.mine_slowly(1), is_paid) <= 3);
    assert!(bench.coins_at(0).len() > 100);
    bench.set_market(110);
    blocks_until(&mut bench, |it| it.mine_slowly(1), |it| it.coins_at(0).is_empty());
}

#[test]
fn over_the_cap_late_deposits_take_no_other_coin_along_and_no_fee_output_from_a_withdrawal() {
    let mut bench = handed_over_into_a_spike(vault(500, Params::default()), 110, 1_200);
    let left = |bench: &Bench| bench.coins_at(0).into_iter().filter(|&it| it == COIN).count();
    let with_a_deposit = |bench: &mut Bench| {
        deposit_late(bench, 1_300);
        bench.mine_slowly(1);
    };
    let before = left(&bench);
    (0..10).for_each(|_| with_a_deposit(&mut bench));
    assert_eq!(left(&bench), before);
    assert!(bench.coins_at(0).into_iter().filter(|&it| it == COIN / 20).count() <= 3, "deposits wait");

    bench.save(&[100 * COIN]);
    assert!(blocks_until(&mut bench, with_a_deposit, is_paid) <= 5);
}

#[test]
fn a_paused_recycle_funds_the_sweeps_of_the_whole_queue_at_once() {
    let at_the_floor = Params { reserve_target: Sats(50 * COIN), ..Params::default() };
    for (market, params) in [(1_100, Params::default()), (5, at_the_floor)] {
        let mut bench = vault(900, params);
        bench.set_market(market);
        bench.hand_over();
        bench.save(&[2 * COIN; 300]);
        assert_eq!(blocks_until(&mut bench, |it| it.mine_slowly(1), is_paid), 3);
        assert!(bench.coins_at(0).len() > 150, "the rest of the recycle is still paused");
    }
}

#[test]
fn the_limit_for_sweeps_is_named_for_as_long_as_it_cannot_fund_what_a_withdrawal_needs() {
    let mut bench = vault(900, Params { daily_fee_limit: Sats(COIN / 10), ..Params::default() });
    bench.set_market(100);
    bench.hand_over();
    bench.save(&[890 * COIN]);
    bench.mine_slowly(2);
    for _ in 0..8 {
        bench.mine_slowly(1);
        let bound = bench.witness().reserve().sweep_bound(&bench.chain, (&bench.vault(0)).into());
        assert_eq!([bench.delay(), bound], [Some(Delay::FeeLimit); 2]);
    }
}

#[test]
fn a_device_names_the_wait_between_steps_of_gathering_by_the_spend_path_that_is_left() {
    let mut bench = Bench::newest(&[COIN / 10; 1_700], 10 * COIN, Params::default());
    bench.set_market(110);
    bench.mine(1);
    bench.down = &devices([0]) | &members([3]);
    bench.save(&[155 * COIN]);
    bench.run(Millis(10_000));
    assert_eq!(bench.delay(), Some(Delay::Gathering));
}
