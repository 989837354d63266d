//! What sweeps do about spoiled sessions: go on without the culprits, and turn to the script when too much time is lost.
//!
//! Bound: each culprit spoils the sessions that are under way once in a [`PERIOD`], and all of them together cost a coordinator at
//! most [`DEADLINE`] of it, and one more session's time.

use chain::Millis;
use vault::{Vault, Way};

use super::doubts::Doubts;
use super::session::Session;
use crate::context::Context;
use crate::rounds::Culprits;
use crate::timer::Timer;

const PERIOD: Millis = Millis(120_000);
/// Long enough to find ten stallers one after another, which takes a round's timeout each.
const DEADLINE: Millis = Millis(30_000);
/// Planning again takes up to this long, however soon a session was spoiled.
const TIME_TO_PLAN: Millis = Millis(500);

#[derive(Default)]
pub(super) struct Stalls {
    culprits: Doubts,
    /// Starts with the first spoiled session.
    period: Timer,
    lost: Millis,
    /// Sessions run side by side, so the time up to here is not counted again.
    counted_until: Millis,
}

impl Stalls {
    /// The way for the next session, or `None` if the script must do.
    pub(super) fn way(&self, cx: &Context, vault: &Vault) -> Option<Way> {
        let is_overdue = self.period.is_running(cx.now) && self.lost >= DEADLINE;
        if is_overdue { None } else { self.culprits.aggregated_way(cx, vault) }
    }

    pub(super) fn spoiled(&mut self, cx: &Context, session: &Session, culprits: Culprits) {
        tracing::info!(txid = %session.spend.txid, ?culprits, "a sweep's session was spoiled");
        self.culprits.blame(cx, &session.spend.vault, culprits, PERIOD);
        if !self.period.is_running(cx.now) {
            (self.period, self.lost) = (Timer::started(cx.now, PERIOD), Millis::ZERO);
        }
        let until = cx.now.max(session.started + TIME_TO_PLAN);
        self.lost += until.since(session.started.max(self.counted_until));
        self.counted_until = until.max(self.counted_until);
    }

    /// A sweep by the script was refused too, so turning to it would only make the sweeps expensive once they are accepted.
    pub(super) fn script_refused(&mut self) {
        self.period.stop();
    }
}
