//! The order in which one step goes through the parts, and when the next is due.

use primitives::{Millis, Now};
use seal::Voter;
use store::StoreError;

use super::{Replica, Snapshot, word};
use crate::context::Context;
use crate::sync::{self, LocalStatus};
use crate::timeouts::{CATCHING_UP_TIDY_INTERVAL, QUICK_TICK, TICK, TIDY_INTERVAL, WRITE_INTERVAL};
use crate::{Action, Report, SyncState};

impl Replica {
    /// Does all that the events and the time allow, and returns what to do about it.
    ///
    /// Whatever the actions depend on is on disk by then. After an error nothing may leave the process.
    pub fn flush(&mut self, now: Now) -> Result<Vec<Action>, StoreError> {
        self.advance_clock(now);
        for proposal in std::mem::take(&mut self.proposals_sent) {
            self.tell_custody(proposal, now);
        }
        self.step(now);
        self.proposals_sent = std::mem::take(&mut self.cx.own_proposals);
        // The routine write waits for a step in which it delays nothing, unless none comes.
        let slack = if self.cx.outbox.is_empty() { Millis::ZERO } else { WRITE_INTERVAL };
        if now.steady >= self.write_at + slack || self.store.has_backlog() {
            self.write_at = now.steady + WRITE_INTERVAL;
            self.store.write_out()?;
        }
        if self.cx.outbox.needs_sync() {
            self.sync()?
        } else {
            self.commit_record()?
        }
        self.store.health()?;
        let actions = self.joining.hold_basalt(self.cx.outbox.take(), now);
        #[cfg(feature = "testing")]
        let actions = self.pass_by_intruder(actions, now);
        Ok(actions)
    }

    /// When, on the steady clock, [`flush`](Self::flush) is due even if nothing happens.
    pub fn next_wake(&self) -> Millis {
        let Now { wall, steady } = self.clock.for_mining(self.stepped_at);
        let next_win = self.miner.next_wake().map(|at| steady + at.since(wall));
        let next_retry = self.cx.chain.next_retry(self.stepped_at, self.cx.custody.peg());
        // These stay in the past while there is nothing to do about them.
        let lapsing = [self.sealing.next_wake(), Some(self.downloader.next_wake())];
        let timers = [
            next_win,
            (!self.proposals_sent.is_empty()).then_some(steady),
            next_retry.map(|at| steady + at.since(self.stepped_at.wall)),
            lapsing.into_iter().flatten().filter(|&at| at > steady).min(),
            self.cx.custody.next_wake(),
            self.heartbeat.next_wake(),
            self.relay.seals.next_wake(),
            self.relay.requests.next_wake(),
            self.roll_calls.next_wake(),
            self.server.next_wake(steady),
            self.joining.join.next_wake(steady),
        ];
        timers.into_iter().flatten().fold(self.tick_at, Ord::min)
    }

    fn step(&mut self, now: Now) {
        let is_tick = now.steady >= self.tick_at;
        self.follow_the_tip(is_tick, now);
        self.cx.custody.check_credits(&self.cx.chain);
        sync::match_claims(&mut self.cx);
        let has_other_signers = self.presence.update_live(&self.cx, now);
        self.tracker.update(&self.cx, now);
        self.sealing.follow_office(&mut self.cx, &mut self.presence);
        self.rejoining.step(&mut self.cx, &mut self.sealing, &self.tracker, now);
        self.tracker.is_absent = self.rejoining.standing.is_absent;

        self.mine(self.clock.for_mining(now));
        self.sign_as_a_member(now);
        self.vouching.step(&mut self.cx, self.presence.is_signer(), now);
        if let Some(seal) = self.flooring.step(&mut self.cx, &self.sealing, &self.tracker, now) {
            self.relay.seals.handle_decision(&mut self.cx, &self.presence, seal, now);
            self.tick_soon(now);
        }
        self.sealing.vote(&mut self.cx, &mut self.presence, &self.tracker, &mut self.relay.seals, now);
        let is_ready = self.tracker.is_ready(&self.cx);
        self.turns.step(&mut self.cx, self.sealing.backed, is_ready, now.steady);
        if let Some(polka) = self.sealing.voter().and_then(Voter::newest_polka) {
            self.relay.polkas.announce(&mut self.cx, polka, now);
        }
        self.relay.polkas.repeat(&mut self.cx, now);
        let is_due = self.cx.custody.next_wake().is_some_and(|at| at <= now.steady);
        if self.report_changes() || has_other_signers || is_due || is_tick {
            self.tell_custody(custody::Event::Tick, now);
        }

        self.equivocations.step(&mut self.cx, now);
        self.relay.seals.step(&mut self.cx, now);
        self.relay.settlements.step(&mut self.cx, &self.relay.polkas.preferred, now);
        self.step_join(now);
        if !self.joining.join.holds_replay(now.steady) {
            self.downloader.step(&mut self.cx, &self.tracker, &self.rejoining.lost_blocks, now);
        }
        self.server.step(&mut self.cx, now);
        self.tip_checks.step(&mut self.cx);
        let mining_time = self.clock.for_mining(now);
        if is_tick
            && let Some(keep) = self.self_vote.tick(&self.cx, self.miner.rigs(), &self.tracker, mining_time)
        {
            // The vote is refused while another request of that key waits for a block, and is then tried again.
            _ = self.vote_to_keep(keep, true);
        }
        for approval in self.approval.sign(&self.cx, &self.tracker, now) {
            // If it is refused, it is signed again.
            _ = self.submit(approval);
        }
        if let Some(stamp) = self.rejoining.stamp(&self.cx, now) {
            // So is this.
            _ = self.submit(stamp);
        }
        self.relay.requests.step(&mut self.cx, &self.presence, self.miner.rigs(), now);
        if is_tick && self.rejoining.standing.needs_roll_call {
            self.roll_calls.issue_ticket(now);
        }
        let speak = |cx: &Context, challenge| word(cx, &self.sealing, challenge);
        self.roll_calls.step(&mut self.cx, &speak, now);
        let (has_lease, hindrance) = (self.roll_calls.hears_devices(now), self.hindrance(now));
        let local = LocalStatus { tracker: &self.tracker, presence: &self.presence, has_lease, hindrance };
        self.heartbeat.step(&mut self.cx, &local, now);

        if is_tick {
            self.relay_deposits(now);
            self.snapshots.step(&mut self.cx, self.tracker.is_caught_up(), now);
            self.step_pruning();
            self.tick_at = now.steady + TICK;
        }
        if self.is_unsettled(now) {
            self.tick_soon(now);
        }
    }

    fn follow_the_tip(&mut self, is_tick: bool, now: Now) {
        let has_new_tip = self.cx.chain.tip() != self.last_step.tip;
        if is_tick || has_new_tip || self.cx.chain.can_retry(now, self.cx.custody.peg()) {
            self.cx.update_best_chain(&self.relay.polkas.preferred, self.relay.settlements.block(), now);
            self.presence.update_role(&mut self.cx, now);
            crate::readiness::step(&mut self.cx, &self.presence, now);
        }
        if now.steady >= self.tidy_at && self.cx.chain.tidy() {
            self.tidy_at = now.steady
                + if self.tracker.is_caught_up() { TIDY_INTERVAL } else { CATCHING_UP_TIDY_INTERVAL };
        }
    }

    fn sign_as_a_member(&mut self, now: Now) {
        if self.cx.chain.tip() != self.last_step.tip {
            self.enrolling.step(&mut self.cx, now);
        }
        let has_attested = self.sealing.attest(&mut self.cx, &self.presence, &self.tracker, now);
        self.missed_blocks.step(&self.cx, has_attested, now.steady);
    }

    /// Whether the node waits for something that it checks only at a tick.
    fn is_unsettled(&self, now: Now) -> bool {
        // An attacker is given no less time to act than an honest node at its busiest.
        #[cfg(feature = "testing")]
        if self.intruder.is_some() {
            return true;
        }
        self.sync_state(now) != SyncState::Ready || !self.has_read_deposits
    }

    pub(super) fn tick_soon(&mut self, now: Now) {
        self.tick_at = self.tick_at.min(now.steady + QUICK_TICK);
    }

    fn relay_deposits(&mut self, now: Now) {
        let Self { cx, relay, tracker, vouching, .. } = self;
        relay.undone.step(cx, tracker.is_caught_up(), now);
        if tracker.is_caught_up() && cx.custody.basalt().is_followed(now) {
            relay.offers.step(cx, vouching.offered, now);
            self.has_read_deposits |=
                cx.custody.deposits().has_read_log(&cx.chain) && !relay.undone.expects_more();
        }
    }

    fn mine(&mut self, now: Now) {
        #[cfg(feature = "testing")]
        if self.lets_intruder_mine(now) {
            return;
        }
        self.miner.mine(&mut self.cx, now);
    }

    /// Reports a new seal or sync state, and returns whether those or the tip have changed since the last call.
    fn report_changes(&mut self) -> bool {
        let (block, number) = (self.cx.chain.sealed(), self.cx.chain.last_seal_number());
        let (office, state) = (self.cx.chain.office().epoch(), self.tracker.state(&self.cx));
        let new = Snapshot {
            tip: self.cx.chain.tip(),
            sealed: (block, number, office),
            sync_state: if state.is_catching_up() { SyncState::CatchingUp } else { state },
            halt_reason: self.halt_reason(),
        };
        let old = std::mem::replace(&mut self.last_step, new.clone());
        self.waits.note(&self.cx.chain, old.sync_state == SyncState::Ready, self.stepped_at);
        if new.sealed != old.sealed {
            self.cx.outbox.report(Report::Sealed { block, number, office });
        }
        if new.sync_state != old.sync_state || new.halt_reason != old.halt_reason {
            self.cx
                .outbox
                .report(new.halt_reason.clone().map_or(Report::SyncState(new.sync_state), Report::Halted));
        }
        new != old
    }
}
