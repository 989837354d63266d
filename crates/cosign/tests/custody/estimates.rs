//! Each signer has its own Basalt node, and so its own estimate of the market fee rate.

use chain::Millis;
use chain::testing::device;
use cosign::Delay;

use crate::bench::{Bench, COIN, devices, members};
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
fn a_coordinator_whose_estimate_is_too_low_for_basalt_is_outbid_by_the_next() {
    let mut bench = with_a_bare_quorum();
    bench.skew = [(device(0).key(), 85)].into();
    bench.run(Millis(1_200));
    bench.save(&[50_000]);
    bench.run(Millis(1_200));
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn estimates_that_are_too_far_apart_for_a_quorum_show_in_the_status() {
    let mut bench = with_a_bare_quorum();
    bench.skew = members([1]).into_iter().map(|key| (key, 200)).collect();
    bench.run(Millis(1_200));
    bench.save(&[50_000]);
    bench.run(Millis(4_000));
    assert_eq!(bench.delay(), Some(Delay::EstimatesDiffer));

    bench.skew.clear();
    bench.run(Millis(2_000));
    bench.mine(1);
    assert_eq!((bench.paid(), bench.delay()), (bench.requested.clone(), None));
}
