//! What the best chain says about replacing devices. The rules are in `rules/device_change.rs`.

use std::collections::BTreeSet;

use primitives::{Key, SecretKey};
use vault::Seat;

use super::Chain;
use crate::rules::device_change;
use crate::types::{Action, ApprovedChange, DeviceChange, DeviceProposal, Request, RequestError};

impl Chain {
    /// Every change that both layers have approved, oldest first.
    pub fn device_changes(&self) -> impl DoubleEndedIterator<Item = &ApprovedChange> {
        self.tip_state.device_changes.values()
    }

    /// The number that the next proposal must have.
    pub fn next_device_change(&self) -> u32 {
        self.tip_state.next_device_change()
    }

    /// The approved change whose device is not in office yet.
    pub fn incoming_device(&self) -> Option<&ApprovedChange> {
        self.device_changes().next_back().filter(|it| self.federation().index_of(&it.change.key).is_none())
    }

    /// Whether `key` is a device's, was one, or has an approval to become one.
    pub fn is_device_key(&self, key: Key) -> bool {
        self.tip_state.is_device_key(key)
    }

    /// The changes that have some approvals but not enough, each with the seats of the [voters](Self::voters) that gave them.
    pub fn proposed_changes(&self) -> Vec<(DeviceChange, Vec<Seat>)> {
        let state = &self.tip_state;
        let open = state.approvals.values().copied().filter(|it| it.number == state.next_device_change());
        BTreeSet::from_iter(open).into_iter().map(|it| (it, state.approvers_of(it).collect())).collect()
    }

    /// Whether `proposal` could be the next change.
    pub fn check_proposal(&self, proposal: &DeviceProposal) -> Result<(), RequestError> {
        if !proposal.verify(self.network()) {
            return Err(RequestError::BadSignature);
        }
        device_change::check_change(&self.tip_state, proposal.change)
    }

    /// The approval by `signer`, for [`submit`](Self::submit), if a block could record it now.
    pub fn sign_approval(
        &self,
        signer: &SecretKey,
        proposal: DeviceProposal,
    ) -> Result<Request, RequestError> {
        let (key, elected) = (signer.key(), self.tip_state.voters().epoch());
        device_change::check_approval(&self.tip_state, key, proposal.change, elected)?;
        Ok(Request::sign(
            self.network(),
            signer,
            self.account(key).nonce,
            Action::Approve { proposal, elected },
        ))
    }
}
