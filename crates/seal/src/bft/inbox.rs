//! Verified votes and proposals that wait for their seal number, their round or their block.

use std::collections::BTreeMap;
use std::sync::Arc;

use primitives::SealNumber;
use signer::{Phase, Proposal, Vote};

/// Each signer has its own queue, so that a hostile one can crowd out only itself. A round has three messages.
const MESSAGES_PER_DEVICE: usize = 12;

/// Something that a device signed.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum SignedMessage {
    Proposal(Arc<Proposal>),
    Vote(Vote),
}

impl SignedMessage {
    pub(crate) fn device(&self) -> u8 {
        match self {
            Self::Proposal(proposal) => proposal.device,
            Self::Vote(vote) => vote.device,
        }
    }

    /// Sorts messages in the order in which an honest device signs them.
    pub(crate) fn position(&self) -> (SealNumber, u32, Option<Phase>) {
        match self {
            Self::Proposal(proposal) => (proposal.number(), proposal.round, None),
            Self::Vote(vote) => (vote.number, vote.round, Some(vote.phase)),
        }
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    queues: BTreeMap<u8, Vec<SignedMessage>>,
}

impl Inbox {
    pub(crate) fn contains(&self, message: &SignedMessage) -> bool {
        self.queues.get(&message.device()).is_some_and(|queue| queue.contains(message))
    }

    /// A full queue loses its earliest message, so that nobody can push out a new one by replaying old ones.
    pub(crate) fn insert(&mut self, message: SignedMessage) {
        let queue = self.queues.entry(message.device()).or_default();
        queue.insert(queue.partition_point(|held| held.position() <= message.position()), message);
        if queue.len() > MESSAGES_PER_DEVICE {
            queue.remove(0);
        }
    }

    /// Offers every message, and keeps those that `keep` wants to see again.
    pub(crate) fn retain(&mut self, mut keep: impl FnMut(&SignedMessage) -> bool) {
        self.queues.values_mut().for_each(|queue| queue.retain(&mut keep));
    }
}

#[cfg(test)]
mod tests {
    use primitives::Signature;

    use super::*;

    fn vote(device: u8, number: u64) -> SignedMessage {
        let (number, signature) = (SealNumber(number), Signature([0; 64]));
        SignedMessage::Vote(Vote {
            number,
            round: 0,
            phase: Phase::Prevote,
            statement: None,
            device,
            signature,
        })
    }

    #[test]
    fn a_flood_from_one_device_costs_only_that_device_its_oldest_messages() {
        let mut inbox = Inbox::default();
        inbox.insert(vote(1, 5));
        (0..1000).rev().for_each(|number| inbox.insert(vote(2, number)));

        assert!(inbox.contains(&vote(1, 5)));
        assert!(inbox.contains(&vote(2, 999)));
        assert_eq!(inbox.queues[&2].len(), MESSAGES_PER_DEVICE);
    }
}
