//! How much more time than usual the signers need.
//!
//! With fixed timeouts, signers that are slower than those would be asked again and again, and never be waited for. So each timeout
//! grows by twice the longer of two measurements:
//!
//! - How long this node's own jobs take. That is known at once, before retries and other coordinators have added to the load.
//! - How late a quorum has answered a round that was given up. Only a quorum counts, so a minority cannot stretch the timeouts by
//!   answering late, and neither can lost messages or signers that hang.

use std::collections::{BTreeMap, VecDeque};

use bitcoin::Txid;
use primitives::{Key, Millis, Timer};
use vault::{Tier, Vault};

use super::unresponsive::live_seats;
use crate::protocol::context::Context;
use crate::protocol::message::{NoncesId, SessionId};
use crate::timeouts;

/// The most rounds that are remembered.
const MAX_OVERDUE: usize = 64;
/// One late round multiplies the time for a round by at most this, since it may have been a single long pause.
const MOST_GROWTH: u64 = 4;

/// What a signer was asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Asked {
    Nonces(SessionId),
    PartialSignatures(NoncesId),
    Signatures(Txid),
}

/// One request to the signers, and who has yet to deliver.
pub(super) struct Round {
    pub(super) began: Millis,
    pub(super) inputs: usize,
    pub(super) awaited: BTreeMap<Key, Asked>,
}

struct Overdue {
    round: Round,
    vault: Vault,
    tiers: &'static [Tier],
}

impl Overdue {
    fn has_quorum(&self, cx: &Context) -> bool {
        let seats = live_seats(cx, &self.vault, |key| !self.round.awaited.contains_key(key));
        self.tiers.iter().any(|&tier| self.vault.leaf(tier).smallest_quorum(seats.iter().copied()).is_some())
    }
}

#[derive(Default)]
pub(super) struct Pace {
    /// When each of our own jobs that are out was begun, oldest first.
    jobs: VecDeque<Millis>,
    /// How long the last one took, for twice as long again.
    last_job: (Millis, Timer),
    /// What the last quorum that was late needed.
    for_quorum: Millis,
    /// The size of the spend that needed it.
    inputs: usize,
    is_current: Timer,
    /// Oldest first.
    overdue: Vec<Overdue>,
    /// Runs from when a round is added to those until something is signed.
    is_behind: Timer,
}

impl Pace {
    /// What to add to each timeout.
    pub(super) fn extra(&self, now: Millis) -> Millis {
        let (last, is_recent) = self.last_job;
        let oldest = self.jobs.front().map(|&began| now.since(began));
        let own = oldest.max(is_recent.is_running(now).then_some(last));
        let own = own.filter(|&took| took >= timeouts::SLOW_ROUND).unwrap_or_default();
        own.times(2).max(self.for_quorum(now))
    }

    /// How much longer a device of `rank` waits before it steps in. A session is two rounds and the coordinator's own work.
    pub(super) fn before_takeover(&self, now: Millis, rank: u64) -> Millis {
        self.extra(now).times(2 + rank)
    }

    /// Whether the signers need more than a whole [round](timeouts::ROUND), or may turn out to. Those that are only far away do not.
    pub(super) fn is_in_doubt(&self, now: Millis) -> bool {
        self.is_behind.is_running(now) || self.extra(now) > timeouts::ROUND.times(2)
    }

    pub(super) fn job_begun(&mut self, now: Millis) {
        self.jobs.push_back(now);
    }

    pub(super) fn job_done(&mut self, now: Millis) {
        let took = self.jobs.pop_front().map_or(Millis::ZERO, |began| now.since(began));
        self.last_job = (took, Timer::started(now, took.times(2)));
    }

    /// Remembers a round that was given up, unless there is a quorum without those whom it was waiting for.
    pub(super) fn gave_up(&mut self, cx: &Context, vault: &Vault, tiers: &'static [Tier], round: Round) {
        if self.overdue.len() >= MAX_OVERDUE {
            // The oldest are kept too, because the slowest signers answer those first.
            self.overdue = std::mem::take(&mut self.overdue).into_iter().step_by(2).collect();
        }
        let overdue = Overdue { round, vault: vault.clone(), tiers };
        if !overdue.round.awaited.is_empty() && !overdue.has_quorum(cx) {
            self.overdue.push(overdue);
            self.is_behind.start(cx.now, timeouts::SLOW_SPELL);
        }
    }

    /// Takes note of anything that a signer has delivered.
    pub(super) fn delivered(&mut self, cx: &Context, from: Key, asked: Asked) {
        // Signers that a quorum once lacked could otherwise keep their answers for weeks, and stretch the timeouts by as much.
        self.overdue.retain(|it| cx.now.since(it.round.began) <= timeouts::LATEST_ANSWER);
        let completes = |it: &mut Overdue| {
            it.round.awaited.extract_if(from..=from, |_, it| *it == asked).count() > 0 && it.has_quorum(cx)
        };
        let Some(Overdue { round, .. }) = self.overdue.extract_if(.., completes).last() else { return };
        let (took, extra) = (cx.now.since(round.began), self.for_quorum(cx.now));
        let needed = took.times(2).min((extra + timeouts::ROUND).times(MOST_GROWTH));
        if took >= timeouts::SLOW_ROUND && needed >= extra {
            tracing::info!(took_ms = took.0, inputs = round.inputs, "signers are slow, and get more time");
            self.set(cx.now, needed, took);
            self.inputs = round.inputs;
        }
    }

    /// Each success takes some of the extra time back, so a signer that dawdles on purpose cannot keep it. A much smaller spend
    /// says nothing about the one that needed it.
    pub(super) fn signed(&mut self, now: Millis, inputs: usize, took: Millis) {
        self.is_behind.stop();
        if 2 * inputs >= self.inputs {
            let needed = if took < timeouts::SLOW_ROUND { Millis::ZERO } else { took.times(2) };
            self.set(now, needed.min(Millis(self.for_quorum(now).0 * 7 / 8)), took);
        }
    }

    fn for_quorum(&self, now: Millis) -> Millis {
        if self.is_current.is_running(now) { self.for_quorum } else { Millis::ZERO }
    }

    fn set(&mut self, now: Millis, extra: Millis, took: Millis) {
        self.for_quorum = extra;
        self.is_current.start(now, timeouts::SLOW_SPELL + took.times(MOST_GROWTH));
    }
}
