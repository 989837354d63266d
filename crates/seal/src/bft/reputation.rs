//! When a leader that responds should lose the lead all the same.
//!
//! A leader stays for as long as its rounds succeed, so a hostile one would lead for ever if the others did not refuse
//! it. They prevote nil on a valid proposal that is stale, or whose leader has misbehaved.

use std::collections::{BTreeSet, VecDeque};

use primitives::Millis;

use crate::timeouts;
use crate::world::Progress;

/// What this device has seen of leaders' behaviour. It carries over to the next seal number, but not across a restart.
#[derive(Default)]
pub(crate) struct LeaderReputation {
    /// Each seal that it could have proposed, and since when, in rising order. Only the first entry is old enough to
    /// make a proposal stale.
    possible: VecDeque<(Millis, Progress)>,
    distrusted: BTreeSet<u8>,
    /// The last few leaders whose rounds failed, oldest first.
    failed: VecDeque<u8>,
}

impl LeaderReputation {
    /// Notes the best that this device could propose now.
    pub(crate) fn observe(&mut self, best: Option<Progress>, now: Millis) {
        // No leader is expected to propose a block that a reorg has removed.
        self.possible.retain(|&(_, progress)| Some(progress) <= best);
        if let Some(best) = best
            && self.possible.back().is_none_or(|&(_, progress)| progress < best)
        {
            self.possible.push_back((now, best));
        }
        while self.possible.get(1).is_some_and(|&(since, _)| since + timeouts::STALE_PROPOSAL <= now) {
            self.possible.pop_front();
        }
    }

    /// Returns whether the leader was trusted until now.
    pub(crate) fn distrust(&mut self, leader: u8) -> bool {
        self.distrusted.insert(leader)
    }

    /// Remembers the leader of a failed round, among the last `most_faulty` that failed.
    ///
    /// A proposer chooses the proposer order. Accomplices could therefore pass the lead among themselves, and each
    /// make every seal wait for its timeout, if they were let back in.
    pub(crate) fn note_failure(&mut self, leader: u8, most_faulty: usize) {
        self.failed.retain(|&device| device != leader);
        self.failed.push_back(leader);
        self.failed.drain(..self.failed.len().saturating_sub(most_faulty));
    }

    pub(crate) fn has_failed_lately(&self, leader: u8) -> bool {
        self.failed.contains(&leader)
    }

    /// Forgives all but the current leader, since an honest device that lost its disk equivocates too.
    pub(crate) fn forgive_all_but(&mut self, leader: u8) {
        self.distrusted.retain(|&device| device == leader);
    }

    /// Whether a new candidate from `leader` that makes this much progress is good enough.
    pub(crate) fn accepts(&self, leader: u8, progress: Progress, now: Millis) -> bool {
        let overdue =
            |&(since, due): &(Millis, Progress)| since + timeouts::STALE_PROPOSAL <= now && progress < due;
        !self.distrusted.contains(&leader) && !self.possible.iter().any(overdue)
    }
}
