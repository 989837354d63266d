//! When to stop waiting, and which round to be in. None of this affects safety, as long as no device is first to leave a round
//! before a quorum has prevoted in it. One that has lost its disk relies on that to tell how far it may have voted.
//!
//! Textbook Tendermint starts a timer when it has a quorum of this round's votes, and relies on gossip to bring
//! every vote to everyone. We lose messages, so a device that has moved *past* a vote counts as having cast it.
//! Then the devices furthest behind can always move on, those furthest ahead wait for them, and all it takes is
//! that each device repeats its last votes.

use primitives::Millis;
use signer::{Phase, Vote};

use super::validators::Validators;
use crate::timeouts;

/// Tendermint's three timeouts and one more, by what the device waits for.
#[derive(Clone, Copy)]
pub(crate) enum Timeout {
    /// A proposal that it can vote for.
    Propose,
    /// The prevotes that could still turn a split quorum into a polka.
    Prevote,
    /// The precommits that could still turn a split quorum into a commit.
    Precommit,
    /// The end of its rest after a veto.
    Rest,
}

/// How far each device has come in one seal number, and since when we have been waiting in this round.
pub(crate) struct Pacemaker {
    reached: Vec<Option<(u32, Phase)>>,
    quorum: usize,
    veto: usize,
    round: u32,
    leader: u8,
    since: [Option<Millis>; 4],
    /// Whether we no longer hope for a quorum of this round's prevotes.
    is_abandoned: bool,
    /// What each timeout allows for slow keys.
    for_keys: Millis,
    /// How far away a quorum is.
    round_trip: Millis,
}

impl Pacemaker {
    pub(crate) fn new(validators: &Validators, round: u32, leader: u8, operation: Millis) -> Self {
        let for_keys = timeouts::for_keys(operation);
        let (reached, quorum, veto) = (vec![None; validators.len()], validators.quorum(), validators.veto());
        let (since, round_trip) = ([None; 4], Millis::ZERO);
        Self { reached, quorum, veto, round, leader, since, is_abandoned: false, for_keys, round_trip }
    }

    pub(crate) fn enter(&mut self, round: u32, leader: u8) {
        (self.round, self.leader, self.since) = (round, leader, [None; 4]);
        self.is_abandoned = false;
    }

    pub(crate) fn allow_for(&mut self, round_trip: Millis) {
        self.round_trip = round_trip;
    }

    pub(crate) fn abandon_round(&mut self) {
        self.is_abandoned = true;
    }

    pub(crate) fn note(&mut self, vote: &Vote) {
        if let Some(reached) = self.reached.get_mut(usize::from(vote.device)) {
            *reached = (*reached).max(Some((vote.round, vote.phase)));
        }
    }

    /// Whether `device` has voted in `round` or later.
    fn has_reached(&self, device: u8, round: u32) -> bool {
        matches!(self.reached.get(usize::from(device)), Some(&Some((reached, _))) if reached >= round)
    }

    /// How many devices have cast this round's vote of `phase`, or have gone further.
    pub(crate) fn past(&self, phase: Phase) -> usize {
        self.reached.iter().filter(|&&reached| reached >= Some((self.round, phase))).count()
    }

    /// A later round that an honest device has reached, if so many have left this round that it cannot succeed.
    pub(crate) fn round_to_join(&self) -> Option<u32> {
        let mut rounds: Vec<u32> = self.reached.iter().flatten().map(|&(round, _)| round).collect();
        rounds.sort_unstable();
        rounds.into_iter().nth_back(self.veto - 1).filter(|&round| round > self.round)
    }

    /// Starts or stops the timers. `waiting_to_vote` is the phase in which the device has yet to vote.
    ///
    /// The propose timeout runs only while this device, or some honest one, has something to seal.
    pub(crate) fn watch(
        &mut self,
        waiting_to_vote: Option<Phase>,
        has_work: bool,
        is_vetoed: bool,
        now: Millis,
    ) {
        let past = |phase| self.past(phase);
        let running = [
            waiting_to_vote == Some(Phase::Prevote) && (has_work || past(Phase::Prevote) >= self.veto),
            waiting_to_vote == Some(Phase::Precommit)
                && (self.is_abandoned || past(Phase::Prevote) >= self.quorum),
            past(Phase::Precommit) >= self.quorum,
            is_vetoed && past(Phase::Prevote) >= self.quorum,
        ];
        for (since, running) in self.since.iter_mut().zip(running) {
            *since = running.then(|| since.unwrap_or(now));
        }
    }

    /// The timeout that expires first, and when.
    pub(crate) fn next_deadline(&self) -> Option<(Millis, Timeout)> {
        let timers = self.since.into_iter().zip([
            Timeout::Propose,
            Timeout::Prevote,
            Timeout::Precommit,
            Timeout::Rest,
        ]);
        let deadlines =
            timers.filter_map(|(since, timeout)| Some((since? + self.duration(timeout), timeout)));
        deadlines.min_by_key(|&(deadline, _)| deadline)
    }

    fn duration(&self, timeout: Timeout) -> Millis {
        // A quorum voted in the last round. A leader that was not among them is most likely down as well.
        let leader_is_absent = self.round > 0 && !self.has_reached(self.leader, self.round - 1);
        let wait = match timeout {
            Timeout::Rest => return timeouts::rest(self.round),
            Timeout::Propose if leader_is_absent => timeouts::propose_by_absent_leader(self.round),
            Timeout::Propose => timeouts::propose(self.round) + timeouts::for_distance(self.round_trip),
            Timeout::Prevote | Timeout::Precommit => timeouts::vote(self.round),
        };
        wait + self.for_keys
    }
}
