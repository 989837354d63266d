//! Collection needs both thresholds and nobody in particular.

use cosign::protocol::message::Message;
use primitives::Millis;

use crate::bench::{Bench, COIN, SESSION_TIMEOUT, devices, members};
use crate::hostile::POOLS;

#[test]
fn weight_counts_and_heads_do_not() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.down = members([0, 3]);
    bench.save(&[50_000]);
    bench.run(Millis(6_000));
    assert!(bench.signed.is_empty(), "two members with exactly half the weight are not enough");

    bench.down = members([2, 3]);
    bench.run(Millis(50));
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn five_devices_down_stop_payments_and_four_do_not() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.down = devices(0..5);
    bench.save(&[50_000]);
    bench.run(Millis(6_000));
    assert!(bench.signed.is_empty());

    bench.down = devices(0..4);
    bench.run(Millis(50));
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn only_the_timeout_of_a_session_is_spent_waiting_for_the_heaviest_member_when_it_hangs() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.hung = &members([0]) | &devices(11..15);
    bench.save(&[50_000]);
    bench.run(SESSION_TIMEOUT);
    assert_eq!(bench.mempool_len(), 1);
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn bad_signatures_are_found_and_left_out() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.garbled = &members([0]) | &devices(1..5);
    bench.save(&[3 * COIN]);
    assert_eq!((bench.signed.len(), bench.mempool_len()), (1, 1));
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn when_the_coordinator_hangs_the_next_device_steps_in() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.hung = devices([0, 1]);
    bench.save(&[50_000]);
    assert!(bench.proposals.is_empty());
    bench.run(Millis(2_000));
    assert_eq!(bench.signed.len(), 1);

    bench.save(&[50_000]);
    assert_eq!(bench.signed.len(), 2, "it does not wait a second time");
}

#[test]
fn while_the_coordinator_works_no_other_device_proposes() {
    let mut bench = Bench::new(&[COIN; 5]);
    for _ in 0..5 {
        bench.save(&[50_000]);
        bench.run(Millis(1_000));
    }
    assert_eq!(bench.signed.len(), 5);
}

#[test]
fn no_other_device_steps_in_while_a_large_payout_takes_seconds_to_sign() {
    let mut bench = Bench::new(&[COIN; 1_000]);
    bench.intercepts = Box::new(|_, it| matches!(it, Message::PartialSignatures { .. }));
    bench.save(&[900 * COIN]);
    bench.run(Millis(2_500));
    assert_eq!(bench.proposals.len(), 1);

    bench.intercepts = Box::new(|_, _| false);
    for (from, to, message) in std::mem::take(&mut bench.intercepted) {
        bench.post(from, &to, &message);
    }
    bench.run(Millis(50));
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_device_that_stepped_in_gives_way_when_the_first_pays_again() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.hung = devices([0]);
    bench.save(&[50_000]);
    bench.run(Millis(1_000));
    bench.hung.clear();
    bench.save(&[50_000]);
    bench.run(Millis(600));

    let before = bench.signed.len();
    bench.save(&[50_000]);
    bench.run(Millis(600));
    assert_eq!(bench.signed.len(), before + 1);
}

/// Any smaller quorum that could pay before the deadline could also steal.
#[test]
fn payments_wait_for_the_deadline_only_if_the_absent_members_have_half_the_weight() {
    const DEADLINE: u32 = 10;
    // They have 49, 51 and 64% of the weight.
    for (away, waits) in [(members([0, 2, 5, 7]), false), (members(0..2), true), (members(0..3), true)] {
        let params = chain::Params { emergency_delay_blocks: DEADLINE, ..chain::Params::default() };
        let mut bench = Bench::with_committee(&POOLS, &[COIN; 5], COIN, params);
        bench.down = away;
        bench.save(&[50_000]);

        bench.mine_slowly(DEADLINE - 1);
        assert_eq!(bench.signed.is_empty(), waits);

        bench.mine_slowly(3);
        assert_eq!(bench.paid(), bench.requested);
    }
}
