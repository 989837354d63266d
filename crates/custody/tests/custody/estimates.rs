//! Each signer has its own Basalt node, and so its own estimate of the market fee rate and its own mempool.

use std::collections::BTreeMap;

use basalt::Rate;
use chain::testing::{device, producer};
use chain::{BURIED_DEPTH, Params};
use cosign::coordinator::answers::{Duty, Response};
use cosign::protocol::message::{Message, Report};
use policy::tx::delay::Delay;
use policy::tx::refusal::Refusal;
use primitives::{FeeRate, Millis};

use crate::bench::{Bench, COIN, devices, members};
use crate::pins::pin;
use crate::recycling::finish;

/// Every signer that is left is needed.
fn with_a_bare_quorum() -> Bench {
    let mut bench = Bench::new(&[COIN; 300]);
    bench.down = &members([0]) | &devices(11..15);
    bench.set_market(50);
    bench.mine(1);
    bench
}

#[test]
fn estimates_that_are_a_quarter_apart_delay_no_payment_and_no_sweep() {
    let coordinators = &devices([0]) | &devices([10]);
    for high in [members([1]), coordinators.clone(), &(&devices(0..15) | &members(0..4)) - &coordinators] {
        let mut bench = with_a_bare_quorum();
        bench.skew = high.iter().map(|&key| (key, 125)).collect();
        bench.run(Millis(1_200));
        bench.elect();
        bench.save(&[10_000; 2_000]);
        bench.mine(1);
        assert_eq!(bench.paid(), bench.requested);
        assert_eq!((finish(&mut bench), bench.coins_at(0)), (1, vec![]));
        assert!(bench.answers.iter().all(|(_, answer)| answer.is_ok()));
    }
}

#[test]
fn coordinators_whose_estimates_are_too_low_for_basalt_bid_over_those_of_the_other_devices() {
    let mut bench = with_a_bare_quorum();
    bench.skew = devices([0, 10]).into_iter().map(|key| (key, 90)).collect();
    bench.run(Millis(1_200));
    bench.signed.clear();
    bench.elect();
    bench.save(&[50_000]);
    bench.mine(1);
    assert_eq!((bench.paid(), finish(&mut bench)), (bench.requested.clone(), 1));
    assert_eq!((bench.coins_at(0), bench.signed.len()), (vec![], 4), "nothing was replaced");
}

#[test]
fn a_coordinator_that_is_the_first_to_see_a_rise_bumps_a_full_payout_once_the_others_report_it_too() {
    let mut bench = with_a_bare_quorum();
    bench.mute = devices(1..15);
    bench.save(&[10_000; 3_000]);
    bench.skew = devices(1..15).into_iter().map(|key| (key, 91)).collect();
    bench.set_market(55);
    bench.skew.clear();
    bench.run(Millis(600));
    bench.mine(1);
    assert!(bench.paid().len() > 2_000);
}

#[test]
fn devices_that_have_not_seen_a_payout_yet_wait_half_a_minute_for_it_and_no_longer() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.lagging = devices(1..15);
    bench.save(&[50_000]);
    bench.run(Millis(19_000));
    assert_eq!(bench.signed.len(), 1);
    bench.run(Millis(13_000));
    assert!(bench.signed.len() > 1);
}

#[test]
fn estimates_that_are_too_far_apart_for_a_quorum_show_in_the_status() {
    let mut bench = with_a_bare_quorum();
    bench.skew = members([1]).into_iter().map(|key| (key, 200)).collect();
    bench.run(Millis(1_200));
    bench.save(&[50_000]);
    bench.run(Millis(600));
    let coordinator = &bench.nodes[&device(0).key()];
    assert_eq!(coordinator.payouts().delay(&bench.chain, bench.now), Some(Delay::EstimatesDiffer));

    bench.skew.clear();
    bench.run(Millis(2_000));
    bench.mine(1);
    assert_eq!((bench.paid(), bench.delay()), (bench.requested.clone(), None));
}

/// A full payout is pending, and the market has risen from 50 to 58 sat/vB since the buried price was posted.
fn backlog_after_a_rise(skew_of_a_member: u64) -> Bench {
    let mut bench = with_a_bare_quorum();
    bench.mine(BURIED_DEPTH);
    bench.save(&[10_000]);
    bench.mine(1);
    bench.skew = members([1]).into_iter().map(|key| (key, skew_of_a_member)).collect();
    bench.set_market(58);
    bench.save(&[10_000; 3_000]);
    bench
}

fn pending_sat_per_vb(bench: &Bench) -> u64 {
    bench.ledger.mempool().entries().next().unwrap().rate().sat_per_kvb() / 1_000
}

#[test]
fn a_large_payout_keeps_ahead_of_a_rising_market_and_is_mined_before_anyone_has_seen_the_next_rise() {
    let mut bench = backlog_after_a_rise(100);
    bench.set_market(67);
    bench.ledger.set_market_rate(Rate::from_sat_per_vb(77));
    bench.mine(1);
    assert!(bench.paid().len() > 2_000);
    assert!(bench.answers.iter().all(|(_, answer)| answer.is_ok()));
}

#[test]
fn a_small_payout_does_not_and_nor_does_a_large_one_once_the_market_has_settled() {
    let mut bench = backlog_after_a_rise(100);
    assert_eq!(pending_sat_per_vb(&bench), 69);
    bench.mine(2);
    bench.save(&[10_000; 100]);
    assert_eq!(pending_sat_per_vb(&bench), 59);
    bench.mine(BURIED_DEPTH);
    bench.save(&[10_000; 1_000]);
    assert_eq!(pending_sat_per_vb(&bench), 59);
}

#[test]
fn a_needed_signer_that_finds_that_bid_too_high_costs_no_block() {
    let mut bench = backlog_after_a_rise(85);
    bench.run(Millis(1_200));
    assert!(bench.answers.iter().any(|&(_, answer)| answer == Err(Refusal::FeeTooHigh)));
    bench.mine(1);
    assert!(bench.paid().len() > 2_000);
}

fn pinned_with_one_estimate_at(percent: u64) -> Bench {
    let mut bench = Bench::with(&[100 * COIN; 5], 10 * COIN, Params::default());
    bench.down = &members([0]) | &devices(11..15);
    bench.skew = members([1]).into_iter().map(|key| (key, percent)).collect();
    bench.set_market(100);
    bench.mine(1);
    bench.save(&[COIN]);
    pin(&mut bench, 105 * 100_000);
    bench.set_market(109);
    bench.mine_slowly(5);
    bench
}

#[test]
fn a_pin_is_evicted_although_a_needed_signer_estimates_a_fifth_less() {
    for percent in [100, 90, 80] {
        let bench = pinned_with_one_estimate_at(percent);
        assert_eq!(bench.paid().len(), 1, "at {percent}%: {:?}", bench.delay());
    }
}

#[test]
fn nobody_pays_the_last_estimate_once_the_servers_have_none_or_stop_showing_their_mempools() {
    let failures: [fn(&mut Bench); 2] =
        [|it| it.without_estimate = &devices(0..15) | &members(0..4), |it| it.hides_mempool = true];
    for fail in failures {
        let mut bench = Bench::with(&[100 * COIN; 5], 10 * COIN, Params::default());
        bench.set_market(300);
        bench.mine(1);
        fail(&mut bench);
        bench.set_market(2);
        bench.mine(3);
        bench.signed.clear();
        bench.save(&[50_000]);
        bench.run(Millis(6_000));
        assert_eq!((bench.signed.len(), bench.delay()), (0, Some(Delay::NoEstimate)));

        (bench.without_estimate, bench.hides_mempool) = Default::default();
        bench.mine_slowly(1);
        assert_eq!(bench.paid(), bench.requested);
        assert!(bench.witness().basalt().baton().unwrap().prices.rate <= FeeRate::from_sat_per_vb(4));
    }
}

#[test]
fn a_quorum_pays_around_signers_that_start_without_an_estimate_and_these_still_see_the_payout() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.without_estimate = &devices([0, 7]) | &members([0]);
    bench.restart_all(|disk| disk.after_crash());
    bench.save(&[50_000]);
    bench.run(Millis(4_000));
    assert!(bench.witness().payouts().pending().is_some());
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_needed_member_without_an_estimate_still_signs_sweeps() {
    let mut bench = with_a_bare_quorum();
    bench.elect();
    bench.run(Millis(1_200));
    bench.without_estimate = members([1]);
    bench.run(Millis(1_200));
    bench.mine(1);
    assert_eq!((finish(&mut bench), bench.coins_at(0)), (1, vec![]));
}

#[test]
fn a_device_tells_who_withholds_a_payout_and_why_and_clears_them_once_they_sign() {
    let mut bench = Bench::new(&[COIN; 5]);
    (bench.without_estimate, bench.hung, bench.garbled) = (members([1]), members([3]), members([0]));
    bench.run(Millis(1_200));
    bench.save(&[50_000]);
    bench.run(Millis(10_000));
    let withheld = |bench: &Bench| {
        let answers = bench.nodes[&device(0).key()].coordination().last_answers(bench.now);
        BTreeMap::from_iter(
            answers.filter(|it| it.withholds && it.duty == Duty::Payout).map(|it| (it.key, it.response)),
        )
    };
    let expected =
        [(0, Response::Invalid), (1, Response::Refused(Refusal::NoEstimate)), (3, Response::Silent)];
    assert_eq!(withheld(&bench), expected.map(|(rank, it)| (producer(rank).key(), it)).into());
    let share = |rank| bench.nodes[&device(0).key()].coordination().share_signed(&producer(rank).key());
    assert!(matches!([0, 1, 2, 3].map(share), [(1.., _), (1.., 0), (1.., 1..), (1.., 0)]));

    (bench.without_estimate, bench.hung, bench.garbled) = Default::default();
    bench.mute = devices(1..15);
    bench.stall_every_session();
    bench.mine_slowly(2);
    assert_eq!((bench.paid(), withheld(&bench)), (bench.requested.clone(), BTreeMap::new()));
}

/// Bitcoin Core 30 estimates no rate under 1 sat/vB, and later releases follow the market down.
#[test]
fn signers_whose_servers_stop_at_one_sat_per_vb_sign_for_those_that_follow_a_cheaper_market() {
    for on_core_30 in
        [members(0..4), devices(0..2), devices(0..8), &members(0..4) | &devices(7..15), devices(3..15)]
    {
        let mut bench = Bench::new(&[COIN; 5]);
        bench.skew = on_core_30.into_iter().map(|key| (key, 350)).collect();
        bench.ledger.set_market_rate(basalt::Rate::from_sat_per_kvb(300));
        bench.run(Millis(1_200));

        bench.save(&[50_000]);
        bench.run(Millis(10_000));
        bench.mine(1);

        assert!(bench.paid() == bench.requested, "{} signers: {:?}", bench.skew.len(), bench.answers.last());
    }
}

/// Each of the `high` honest devices estimates a tenth more than the rest. Four others sign nothing, and tell each device that they agree with it.
#[test]
fn liars_that_tell_each_device_what_it_believes_delay_no_payout() {
    for high in [0..3, 0..4, 7..11, 6..11, 0..7, 3..11] {
        let (mut bench, liars) = (Bench::new(&[COIN; 5]), devices(11..15));
        bench.skew = devices(high.clone()).into_iter().map(|key| (key, 110)).collect();
        bench.hung = liars.clone();
        bench.intercepts = Box::new(move |from, _| liars.contains(&from));
        bench.set_market(50);
        bench.mine(1);
        bench.save(&[50_000]);
        bench.mine_slowly(2);

        bench.record(&[50_000]);
        for second in 0..30 {
            for (liar, to) in devices(11..15).into_iter().flat_map(|liar| (0..11).map(move |to| (liar, to))) {
                let rate = FeeRate::from_sat_per_vb(if high.contains(&to) { 55 } else { 50 });
                let (signing, payout, operation) = Default::default();
                let report = Report { urgent_rate: rate, patient_rate: rate, signing, payout, operation };
                bench.post(liar, &[device(to).key()], &Message::Report(report));
            }
            bench.run(Millis(1_000));
            if second == 0 {
                bench.save(&[]);
            }
        }
        bench.mine(1);
        assert_eq!(bench.paid().len(), 2, "with {high:?} estimating more");
    }
}
