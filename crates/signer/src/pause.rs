//! The operator's pause, for when a theft is suspected.
//!
//! A saved withdrawal must be paid, so a pause stops what would save one as well as what would pay it. It is this signer's own affair,
//! and neither chain hears of it. So it cannot put off a deadline, or keep a withdrawal from becoming overdue.

use chain::{Chain, DAY_SLOTS};
use primitives::Millis;

use crate::signer::Signer;

/// A pause that its operator has forgotten must not hold payments up for good.
const PAUSE_SECONDS: u64 = 3 * DAY_SLOTS;

impl Signer {
    /// Stops its attestations, its votes for statements and its signatures on payouts, for three days of chain time from `wall`.
    /// The record holds that, so it outlasts a restart.
    pub fn pause(&self, chain: &Chain, wall: Millis) {
        let until = wall + chain.genesis().real_time(PAUSE_SECONDS);
        self.bind(|state| state.record_mut().paused_until = until);
    }

    /// Ends the pause, if there is one.
    pub fn unpause(&self) {
        self.bind(|state| state.record_mut().paused_until = Millis::ZERO);
    }

    /// Tells it the wall time, by which alone a pause expires. Call it at every step.
    pub fn set_wall_time(&self, wall: Millis) {
        self.lock().state.wall = wall;
    }

    /// The wall time at which the pause expires, while there is one.
    pub fn paused_until(&self) -> Option<Millis> {
        let state = &self.lock().state;
        Some(state.record.paused_until).filter(|&until| state.wall < until)
    }
}
