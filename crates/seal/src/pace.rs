//! When to stop waiting, and which round to be in. None of this bears on safety.
//!
//! Textbook Tendermint starts a timer when it has a quorum of this round's votes, and relies on gossip to bring
//! every vote to everyone. We lose messages, so a device that has moved *past* a vote counts as having cast it.
//! Then the devices furthest behind can always move on, those furthest ahead wait for them, and all it takes is
//! that each device repeats its last votes.

use chain::Millis;

use crate::message::{Phase, Vote};
use crate::roster::Roster;

/// How long a leader has in round 0, once there is something to seal: five round trips of 80 ms.
const LEADER_WAIT: Millis = Millis(400);
const LEADER_WAIT_GROWTH: Millis = Millis(200);
const LEADER_WAIT_LIMIT: Millis = Millis(8_000);

/// What the device waits for.
#[derive(Clone, Copy)]
pub(crate) enum Wait {
    /// A proposal that it can vote for.
    Proposal,
    /// The prevotes that could still turn a split quorum into a polka.
    Polka,
    /// The precommits that could still turn a split quorum into a commit.
    Commit,
}

/// How far each device has come in one seal number, and since when we have been waiting in this round.
pub(crate) struct Pace {
    reached: Vec<Option<(u32, Phase)>>,
    quorum: usize,
    veto: usize,
    round: u32,
    leader: u8,
    since: [Option<Millis>; 3],
}

impl Pace {
    pub(crate) fn new(roster: &Roster, round: u32, leader: u8) -> Self {
        let (reached, quorum, veto) = (vec![None; roster.len()], roster.quorum(), roster.veto());
        Self { reached, quorum, veto, round, leader, since: [None; 3] }
    }

    pub(crate) fn enter(&mut self, round: u32, leader: u8) {
        (self.round, self.leader, self.since) = (round, leader, [None; 3]);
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

    /// A later round that an honest device has reached, so many having left this one that it cannot succeed.
    pub(crate) fn round_to_join(&self) -> Option<u32> {
        let mut rounds: Vec<u32> = self.reached.iter().flatten().map(|&(round, _)| round).collect();
        rounds.sort_unstable();
        rounds.into_iter().nth_back(self.veto - 1).filter(|&round| round > self.round)
    }

    /// Starts or stops the timers. `waiting_to_vote` is the phase in which the device has yet to vote.
    ///
    /// The leader's time runs only while this device, or some honest one, has something to seal.
    pub(crate) fn watch(&mut self, waiting_to_vote: Option<Phase>, has_work: bool, now: Millis) {
        let past =
            |phase| self.reached.iter().filter(|&&reached| reached >= Some((self.round, phase))).count();
        let running = [
            waiting_to_vote == Some(Phase::Prevote) && (has_work || past(Phase::Prevote) >= self.veto),
            waiting_to_vote == Some(Phase::Precommit) && past(Phase::Prevote) >= self.quorum,
            past(Phase::Precommit) >= self.quorum,
        ];
        for (since, running) in self.since.iter_mut().zip(running) {
            *since = running.then(|| since.unwrap_or(now));
        }
    }

    /// The wait that ends first, and when.
    pub(crate) fn next_deadline(&self) -> Option<(Millis, Wait)> {
        let waits = self.since.into_iter().zip([Wait::Proposal, Wait::Polka, Wait::Commit]);
        let deadlines = waits.filter_map(|(since, wait)| Some((since? + self.length(wait), wait)));
        deadlines.min_by_key(|&(deadline, _)| deadline)
    }

    fn length(&self, wait: Wait) -> Millis {
        let full = (LEADER_WAIT + LEADER_WAIT_GROWTH.times(self.round.into())).min(LEADER_WAIT_LIMIT);
        // A quorum voted in the last round. A leader that was not among them is most likely down as well.
        let leader_is_absent = self.round > 0 && !self.has_reached(self.leader, self.round - 1);
        match wait {
            Wait::Proposal if leader_is_absent => Millis(full.0 / 4),
            Wait::Proposal => full,
            Wait::Polka | Wait::Commit => Millis(full.0 / 2),
        }
    }
}
