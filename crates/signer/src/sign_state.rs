//! What a device must remember so as never to contradict itself: the last messages that it signed, and its lock.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Chain;
use primitives::{Epoch, SealNumber};

use crate::votes::{Lock, Phase, Proposal, Vote};

/// Names one seal: the epoch in office, and the number.
pub type Decision = (Epoch, SealNumber);

/// The seal after the last that `chain` holds.
pub(crate) fn next_decision(chain: &Chain) -> Decision {
    (chain.office().epoch(), chain.last_seal_number().next())
}

/// Earlier votes need no remembering, because a device never goes back to
/// an earlier round.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SignState {
    /// The epoch that was in office.
    pub sitting: Epoch,
    /// The seal being decided.
    pub number: SealNumber,
    /// Its last proposal.
    pub proposal: Option<Arc<Proposal>>,
    /// Its last prevote.
    pub prevote: Option<Vote>,
    /// Its last precommit.
    pub precommit: Option<Vote>,
    /// What it last precommitted, other than nil.
    pub lock: Option<Arc<Lock>>,
}

impl SignState {
    /// That of a device which has signed nothing for this seal.
    pub fn blank((sitting, number): Decision) -> Self {
        Self { sitting, number, proposal: None, prevote: None, precommit: None, lock: None }
    }

    /// Which decision this is. A seating that comes late can take the numbers back, and nothing signed before it can be sealed after it.
    pub fn decision(&self) -> Decision {
        (self.sitting, self.number)
    }

    /// Its last vote of each phase.
    pub fn votes(&self) -> impl Iterator<Item = Vote> + use<> {
        self.prevote.into_iter().chain(self.precommit)
    }

    /// The last round in which the device signed anything.
    pub fn round(&self) -> u32 {
        let proposed = self.proposal.iter().map(|proposal| proposal.round);
        self.votes().map(|vote| vote.round).chain(proposed).max().unwrap_or(0)
    }

    /// Whether the device has signed nothing at or after this point.
    pub fn may_vote(&self, round: u32, phase: Phase) -> bool {
        self.votes().all(|vote| (vote.round, vote.phase) < (round, phase))
    }

    /// The same for a proposal.
    pub fn may_propose(&self, round: u32) -> bool {
        self.may_vote(round, Phase::Prevote) && self.proposal.iter().all(|proposal| proposal.round < round)
    }
}
