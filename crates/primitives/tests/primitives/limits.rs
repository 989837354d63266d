//! The rate limiter and the backoff.

use std::time::Duration;

use primitives::{Backoff, Millis, RateLimiter};

#[test]
fn time_pays_off_a_debt_and_idleness_earns_no_credit() {
    let mut limiter = RateLimiter::new(Duration::from_millis(10));
    limiter.charge(3, Millis(1_000));
    limiter.charge(2, Millis(1_000));

    assert_eq!([1_000, 1_009, 1_010, 1_050, 9_000].map(|at| limiter.debt(Millis(at))), [5, 5, 4, 0, 0]);
}

#[test]
fn work_beyond_the_burst_is_refused_and_costs_nothing() {
    let mut limiter = RateLimiter::new(Duration::from_millis(10));

    assert!(limiter.try_charge(4, 5, Millis(0)));
    assert!(!limiter.try_charge(2, 5, Millis(9)));
    assert!(limiter.try_charge(2, 5, Millis(10)));
    assert!(!limiter.try_charge(u64::MAX, 5, Millis::MAX));
}

#[test]
fn a_backoff_doubles_up_to_its_maximum() {
    let backoff = Backoff { first: Duration::from_millis(100), max: Duration::from_millis(500) };

    let delays = [0, 1, 2, 3, u32::MAX].map(|failures| backoff.delay(failures).as_millis());
    assert_eq!(delays, [100, 200, 400, 500, 500]);
}
