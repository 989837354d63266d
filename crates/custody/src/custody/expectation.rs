//! A node that expects a payout looks for it more often, so that its clients see it soon after Basalt has accepted it.
//!
//! Those polls are rationed. A payout can be held up for days, and a sped-up network has several a second.

use std::cell::Cell;

use bitcoin::OutPoint;
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use policy::view::poller::Poller;
use primitives::{Millis, Timer, VBytes};

use crate::timeouts;

/// So many polls can be saved up, which last for longer than a device takes to step in.
const MOST_SAVED: u32 = 24;
/// What a client's question adds to them.
const FOR_A_QUESTION: u32 = 3;
/// A payout with less room than this waits for its block, whatever else is saved.
const LEAST_ROOM: VBytes = VBytes(1_000);

#[derive(Default)]
pub(super) struct Expectation {
    saved: Cell<u32>,
    /// Runs until the next poll is saved.
    saving: Timer,
    /// Runs until the next poll, while a payout is expected.
    next: Option<Timer>,
    /// The mined baton, and when it took the place of another.
    baton: Option<(OutPoint, Option<Millis>)>,
}

impl Expectation {
    pub(super) fn note_question(&self) {
        self.save(FOR_A_QUESTION);
    }

    fn save(&self, polls: u32) {
        self.saved.set(MOST_SAVED.min(self.saved.get() + polls));
    }

    pub(super) fn step(&mut self, is_expected: bool, baton: OutPoint, poller: &mut Poller, now: Millis) {
        if self.baton.is_none_or(|(known, _)| known != baton) {
            self.baton = Some((baton, self.baton.map(|_| now)));
        }
        if !self.saving.is_running(now) {
            self.saving.start(now, timeouts::OTHERS_POLL_EVERY);
            self.save(1);
        }
        let interval = Timer::started(now, timeouts::POLL_FOR_A_PAYOUT_EVERY);
        self.next = is_expected.then(|| self.next.unwrap_or(interval));
        if self.next.is_some_and(|it| !it.is_running(now)) && self.saved.get() > 0 {
            self.saved.set(self.saved.get() - 1);
            self.next = Some(interval);
            poller.refresh();
        }
    }

    pub(super) fn timer(&self) -> Timer {
        self.next.unwrap_or_default()
    }

    /// When the last payout was mined, if this node has seen that happen. The next could not be signed before.
    pub(super) fn last_mined(&self) -> Option<Millis> {
        self.baton?.1
    }
}

/// Whether a saved withdrawal has no payout, and could have one before the next block.
pub(super) fn is_expected(view: &View, mempool: &MempoolView) -> bool {
    view.chain.payable_by(view.payable(), mempool.newest_baton.paid) > 0
        && mempool.pending.is_none_or(|it| it.own.size + LEAST_ROOM <= view.genesis.params.max_tx_size)
}
