//! What a device must remember so as never to contradict itself: the last messages that it signed, and its lock.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Epoch, SealNumber};
use store::{Store, Table};

use crate::message::{Lock, Phase, Proposal, Vote};

const SIGN_STATE: Table<(), SignState> = Table::new("seal/record");
const HAS_RECORD: Table<(), bool> = Table::new("seal/begun");

/// Whether `store` has ever held all that its device had signed. Otherwise it is new, and its silence shows nothing.
pub fn has_record(store: &dyn Store) -> bool {
    HAS_RECORD.get(store, &()).unwrap_or(false)
}

/// Notes that `store` now holds all that binds its device. Seals can be undone if that is not so.
pub fn begin_record(store: &dyn Store) {
    HAS_RECORD.put(store, &(), &true);
}

/// One small value, overwritten in place. Earlier votes need no remembering, because a device never goes back to
/// an earlier round.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SignState {
    /// The epoch that was in office.
    pub(crate) sitting: Epoch,
    pub(crate) number: SealNumber,
    pub(crate) proposal: Option<Arc<Proposal>>,
    pub(crate) prevote: Option<Vote>,
    pub(crate) precommit: Option<Vote>,
    /// What it last precommitted, other than nil.
    pub(crate) lock: Option<Arc<Lock>>,
}

impl SignState {
    pub(crate) fn blank((sitting, number): (Epoch, SealNumber)) -> Self {
        Self { sitting, number, proposal: None, prevote: None, precommit: None, lock: None }
    }

    /// Which decision this is. A seating that comes late can take the numbers back, and nothing signed before it can be sealed after it.
    pub(crate) fn decision(&self) -> (Epoch, SealNumber) {
        (self.sitting, self.number)
    }

    pub(crate) fn load(store: &dyn Store) -> Option<Self> {
        SIGN_STATE.get(store, &())
    }

    pub(crate) fn save(&self, store: &dyn Store) {
        SIGN_STATE.put(store, &(), self);
    }

    pub(crate) fn votes(&self) -> impl Iterator<Item = Vote> + use<> {
        self.prevote.into_iter().chain(self.precommit)
    }

    /// The last round in which the device signed anything.
    pub(crate) fn round(&self) -> u32 {
        let proposed = self.proposal.iter().map(|proposal| proposal.round);
        self.votes().map(|vote| vote.round).chain(proposed).max().unwrap_or(0)
    }

    /// Whether the device has signed nothing at or after this point.
    pub(crate) fn may_vote(&self, round: u32, phase: Phase) -> bool {
        self.votes().all(|vote| (vote.round, vote.phase) < (round, phase))
    }

    pub(crate) fn may_propose(&self, round: u32) -> bool {
        self.may_vote(round, Phase::Prevote) && self.proposal.iter().all(|proposal| proposal.round < round)
    }
}
