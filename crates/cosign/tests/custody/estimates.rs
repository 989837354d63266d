//! Each signer has its own Basalt node, and so its own estimate of the market fee rate and its own mempool.

use chain::Params;
use chain::testing::device;
use cosign::Delay;
use primitives::Millis;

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
    assert_eq!(coordinator.delay(&bench.chain, bench.now), Some(Delay::EstimatesDiffer));

    bench.skew.clear();
    bench.run(Millis(2_000));
    bench.mine(1);
    assert_eq!((bench.paid(), bench.delay()), (bench.requested.clone(), None));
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
