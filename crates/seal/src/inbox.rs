//! Verified votes and proposals that wait for their seal number, their round or their block.

use std::collections::BTreeMap;
use std::sync::Arc;

use chain::SealNumber;

use crate::message::{Phase, Proposal, Vote};

/// Each signer has its own shelf, so that a hostile one can crowd out only itself. A round takes three places.
const PLACES_PER_DEVICE: usize = 12;

/// Something that a device signed.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Letter {
    Proposal(Arc<Proposal>),
    Vote(Vote),
}

impl Letter {
    pub(crate) fn device(&self) -> u8 {
        match self {
            Self::Proposal(proposal) => proposal.device,
            Self::Vote(vote) => vote.device,
        }
    }

    /// Sorts letters in the order in which an honest device signs them.
    pub(crate) fn place(&self) -> (SealNumber, u32, Option<Phase>) {
        match self {
            Self::Proposal(proposal) => (proposal.number(), proposal.round, None),
            Self::Vote(vote) => (vote.number, vote.round, Some(vote.phase)),
        }
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    shelves: BTreeMap<u8, Vec<Letter>>,
}

impl Inbox {
    pub(crate) fn contains(&self, letter: &Letter) -> bool {
        self.shelves.get(&letter.device()).is_some_and(|shelf| shelf.contains(letter))
    }

    /// A full shelf loses its earliest letter, so that nobody can push out a new one by replaying old ones.
    pub(crate) fn insert(&mut self, letter: Letter) {
        let shelf = self.shelves.entry(letter.device()).or_default();
        shelf.insert(shelf.partition_point(|held| held.place() <= letter.place()), letter);
        if shelf.len() > PLACES_PER_DEVICE {
            shelf.remove(0);
        }
    }

    /// Offers every letter, and keeps those that `keep` wants to see again.
    pub(crate) fn retain(&mut self, mut keep: impl FnMut(&Letter) -> bool) {
        self.shelves.values_mut().for_each(|shelf| shelf.retain(&mut keep));
    }
}

#[cfg(test)]
mod tests {
    use vault::Signature;

    use super::*;

    fn vote(device: u8, number: u64) -> Letter {
        let (number, signature) = (SealNumber(number), Signature([0; 64]));
        Letter::Vote(Vote { number, round: 0, phase: Phase::Prevote, statement: None, device, signature })
    }

    #[test]
    fn a_flood_from_one_device_costs_only_that_device_its_oldest_letters() {
        let mut inbox = Inbox::default();
        inbox.insert(vote(1, 5));
        (0..1000).rev().for_each(|number| inbox.insert(vote(2, number)));

        assert!(inbox.contains(&vote(1, 5)));
        assert!(inbox.contains(&vote(2, 999)));
        assert_eq!(inbox.shelves[&2].len(), PLACES_PER_DEVICE);
    }
}
