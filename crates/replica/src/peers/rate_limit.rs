//! How much work one peer may cause.
//!
//! Honest traffic comes in bursts: a node that resumes after a pause finds all that was sent meanwhile. So a peer
//! that is over its limit is at first only ignored, which every protocol here survives. It is banned once it
//! has sent far more than any socket's buffer could explain.

use std::time::Duration;

use primitives::{Millis, RateLimiter};

/// A unit is about the cost of checking one signature, so a peer gets about a tenth of a core.
const TIME_PER_UNIT: Duration = Duration::from_micros(250);

/// Reading and hashing this many bytes costs a unit.
pub(crate) const BYTES_PER_UNIT: usize = 4_096;

const IGNORE_ABOVE: u64 = 20_000;
const BAN_ABOVE: u64 = 200_000;

/// One peer's rate limiter, and the thresholds that apply to it.
#[derive(Debug)]
pub(crate) struct RateLimit(RateLimiter);

/// Where a peer stands against its rate limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Usage {
    /// Its message is read.
    WithinLimit,
    /// Its message is ignored.
    OverLimit,
    /// It is banned.
    Flooding,
}

impl Default for RateLimit {
    fn default() -> Self {
        Self(RateLimiter::new(TIME_PER_UNIT))
    }
}

impl RateLimit {
    /// Charges for a message of `bytes` bytes, whether or not it is then read.
    pub(crate) fn charge_message(&mut self, bytes: usize, now: Millis) -> Usage {
        self.charge(1 + bytes / BYTES_PER_UNIT, now);
        match self.0.debt(now) {
            debt if debt > BAN_ABOVE => Usage::Flooding,
            debt if debt > IGNORE_ABOVE => Usage::OverLimit,
            _ => Usage::WithinLimit,
        }
    }

    /// Charges for work that a message turned out to need.
    pub(crate) fn charge(&mut self, units: usize, now: Millis) {
        self.0.charge(units as u64, now);
    }

    /// Whether the peer could deliver an expensive download and still be within its limit afterwards.
    pub(crate) fn has_room_for_download(&self, now: Millis) -> bool {
        self.0.debt(now) <= IGNORE_ABOVE / 2
    }

    /// Whether the peer's requests are worth checking. An honest peer relays as many as users send, and they must
    /// never use up the room for its votes, statuses and downloads.
    pub(crate) fn has_room_for_requests(&self, now: Millis) -> bool {
        self.0.debt(now) <= IGNORE_ABOVE / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_thousand_messages_a_second_are_all_read() {
        let mut limit = RateLimit::default();
        assert!((0..300_000).all(|at| limit.charge_message(2_000, Millis(at)) == Usage::WithinLimit));
    }

    #[test]
    fn a_burst_is_ignored_in_part_and_then_forgiven() {
        let mut limit = RateLimit::default();
        let last = (0..50_000).map(|_| limit.charge_message(100, Millis(0))).last();
        assert_eq!(last, Some(Usage::OverLimit));
        assert_eq!(limit.charge_message(100, Millis(10_000)), Usage::WithinLimit);
    }

    /// Each block that a peer asks for is charged like this. A node that syncs asks for as much as it can get.
    #[test]
    fn a_peer_can_draw_fifteen_megabytes_of_blocks_a_second_for_a_minute_and_not_twenty() {
        let is_served = |bytes: usize| {
            let mut limit = RateLimit::default();
            (0..60_000).step_by(10).all(|at| {
                limit.charge(1 + bytes / 100 / BYTES_PER_UNIT, Millis(at));
                limit.charge_message(40, Millis(at)) == Usage::WithinLimit
            })
        };
        assert_eq!([15_000_000, 20_000_000].map(is_served), [true, false]);
    }
}
