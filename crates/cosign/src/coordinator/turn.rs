//! When a device coordinates payouts: one goes first, and the others step in when Basalt shows no progress.
//!
//! Nothing here bears on safety. Two coordinators at once build the same payout or rival ones.

use chain::{Millis, Seq};
use vault::{Epoch, Key};

use super::bid;
use crate::context::Context;
use crate::surveyor::Ticket;
use crate::timer::Timer;
use crate::view::View;

/// How long each device gives the one before it. A healthy round takes two round trips.
const PATIENCE: Millis = Millis(350);
/// How long a device that had to step in goes on without waiting again.
const STAND_IN_FOR: Millis = Millis(15_000);

/// How many live devices come before `device` in the last seal's order. Its proposer is known to be alive, and is the
/// first to hold each seal.
pub(super) fn rank(cx: &Context, devices: &[Key], device: Key) -> u64 {
    let order: Vec<Key> = match cx.chain.last_seal() {
        Some(seal) => {
            seal.statement.succession.iter().filter_map(|&at| devices.get(usize::from(at))).copied().collect()
        }
        None => devices.to_vec(),
    };
    order.iter().take_while(|&&key| key != device).filter(|key| cx.live.contains(key)).count() as u64
}

/// What we would have achieved by now, had it been our turn.
#[derive(Clone, Copy)]
pub(super) struct Goal {
    pub(super) paid: Seq,
    pub(super) to: Epoch,
}

impl Goal {
    fn is_met(self, view: &View) -> bool {
        let newest = view.newest_baton();
        newest.paid >= self.paid
            && view.vault_at(newest.address).is_none_or(|vault| vault.epoch() >= self.to)
            && bid::sound_payouts(view) == view.pending.len()
    }
}

#[derive(Default)]
pub(super) struct Turn {
    watch: Option<Watch>,
    standing_in: Timer,
}

struct Watch {
    goal: Goal,
    since: Millis,
    /// The last look at the mempool before stepping in.
    survey: Option<Ticket>,
}

impl Turn {
    /// There is nothing to do, so nobody is late.
    pub(super) fn rest(&mut self) {
        self.watch = None;
    }

    /// Whether this device waits for no other.
    pub(super) fn goes_first(&self, cx: &Context, rank: u64) -> bool {
        rank == 0 || self.standing_in.is_running(cx.now)
    }

    /// Whether to go for `goal` now.
    pub(super) fn is_ours(&mut self, cx: &mut Context, view: &View, rank: u64, goal: Goal) -> bool {
        if self.goes_first(cx, rank) {
            self.watch = None;
            return true;
        }
        // A payout that only gathers coins or posts a price meets its goal before it is made.
        self.watch.take_if(|watch| watch.goal.is_met(view) && !goal.is_met(view));
        let watch = self.watch.get_or_insert(Watch { goal, since: cx.now, survey: None });
        if cx.now.since(watch.since) < PATIENCE.times(rank) {
            return false;
        }
        let survey = *watch.survey.get_or_insert_with(|| cx.surveyor.refresh());
        if cx.surveyor.has(survey) {
            tracing::info!(rank, "Basalt shows no progress on payouts; stepping in");
            self.standing_in.start(cx.now, STAND_IN_FOR);
        }
        self.standing_in.is_running(cx.now)
    }
}
