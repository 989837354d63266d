//! Who leads, and when a leader that answers should lose the lead all the same.
//!
//! The lead is sticky. Each seal lists the devices in the order in which they lead the rounds of the next one, its
//! own proposer first. So a dead leader costs one timeout, once; but a hostile one would lead for ever, unless the
//! others refuse it. They prevote nil on a valid proposal that is stale, or whose leader has misbehaved.

use std::collections::{BTreeSet, VecDeque};

use chain::Millis;

use crate::world::Progress;

/// A leader is taken to have had whatever this device has had for so long.
const GRACE: Millis = Millis(800);

/// The order in which the devices lead one seal number. Never empty.
#[derive(Clone)]
pub(crate) struct Succession(pub(crate) Vec<u8>);

impl Succession {
    pub(crate) fn leader(&self, round: u32) -> u8 {
        self.0.iter().cycle().nth(round as usize % self.0.len().max(1)).copied().unwrap_or(0)
    }

    /// Whether `round`'s leader is on its first turn. Once all have had one, any valid proposal will do, so that
    /// no grudge can stop a seal.
    pub(crate) fn is_first_turn(&self, round: u32) -> bool {
        (round as usize) < self.0.len()
    }

    /// Whether `device` led a round before `round`, and does not lead that one.
    pub(crate) fn failed_before(&self, round: u32, device: u8) -> bool {
        self.leader(round) != device && self.0.iter().take(round as usize).any(|&leader| leader == device)
    }

    /// The succession that the leader of `round` proposes: itself, then the devices that it has heard lately, then
    /// the silent ones. Leaders of failed rounds go to the back of their group.
    pub(crate) fn next(&self, round: u32, heard: impl Fn(u8) -> bool) -> Vec<u8> {
        let mut order = self.0.clone();
        order.rotate_left(round as usize % self.0.len().max(1));
        if let Some(others) = order.get_mut(1..) {
            others.sort_by_key(|&device| !heard(device));
        }
        order
    }
}

/// What this device holds against leaders. It outlives a seal number, and is forgotten in a restart.
#[derive(Default)]
pub(crate) struct Expectations {
    /// Since when it could have proposed how much, rising. Only the first entry is older than the grace period.
    possible: VecDeque<(Millis, Progress)>,
    distrusted: BTreeSet<u8>,
    /// The last few leaders whose rounds failed, oldest first.
    failed: VecDeque<u8>,
}

impl Expectations {
    /// Notes the best that this device could propose now.
    pub(crate) fn observe(&mut self, best: Option<Progress>, now: Millis) {
        // What was possible on a branch since lost is expected of nobody.
        self.possible.retain(|&(_, progress)| Some(progress) <= best);
        if let Some(best) = best
            && self.possible.back().is_none_or(|&(_, progress)| progress < best)
        {
            self.possible.push_back((now, best));
        }
        while self.possible.get(1).is_some_and(|&(since, _)| since + GRACE <= now) {
            self.possible.pop_front();
        }
    }

    /// Says whether this is news.
    pub(crate) fn distrust(&mut self, leader: u8) -> bool {
        self.distrusted.insert(leader)
    }

    /// Remembers the leader of a failed round, and as many before it as can be faulty in all.
    ///
    /// A proposer chooses the succession. Accomplices could therefore pass the lead among themselves, and each
    /// make every seal wait for its timeout, if they were let back in.
    pub(crate) fn note_failure(&mut self, leader: u8, most_faulty: usize) {
        self.failed.retain(|&device| device != leader);
        self.failed.push_back(leader);
        self.failed.drain(..self.failed.len().saturating_sub(most_faulty));
    }

    pub(crate) fn has_failed_lately(&self, leader: u8) -> bool {
        self.failed.contains(&leader)
    }

    /// Once the lead has passed on the grudge is dropped: an honest device that lost its disk equivocates too.
    pub(crate) fn lead_is_with(&mut self, leader: u8) {
        self.distrusted.retain(|&device| device == leader);
    }

    /// Whether a new candidate from `leader` that makes this much progress is good enough.
    pub(crate) fn are_met(&self, leader: u8, progress: Progress, now: Millis) -> bool {
        let overdue = |&(since, due): &(Millis, Progress)| since + GRACE <= now && progress < due;
        !self.distrusted.contains(&leader) && !self.possible.iter().any(overdue)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_leader_puts_itself_first_and_failed_or_silent_devices_last() {
        let succession = Succession(vec![4, 0, 1, 2, 3, 5]);
        let heard = |device| ![4, 2].contains(&device);

        assert_eq!(succession.next(2, heard), [1, 3, 5, 0, 2, 4]);
    }
}
