//! What an operator tells this node's signers.

use std::collections::BTreeSet;

use chain::{Amendment, DeviceProposal, RequestError};
use primitives::{Key, Now, Sats, SealNumber};
use signer::Unconfirmable;

use super::Replica;
use crate::{PeerId, Unapprovable};

impl Replica {
    /// See [`signer::Signer::pause`](signer::Signer::pause). [Sync](Self::sync) before telling the operator.
    pub fn pause(&mut self, now: Now) {
        self.cx.keys.signer.pause(&self.cx.chain, now.wall);
    }

    /// Ends the pause, if there is one.
    pub fn unpause(&mut self) {
        self.cx.keys.signer.unpause();
    }

    /// Lets this device take part in the network's first start, because its key has never signed.
    ///
    /// Saved withdrawals can be lost if a later start is told so too, once the device [has rejoined](Self::has_rejoined).
    pub fn allow_founding(&mut self) {
        self.cx.keys.signer.allow_founding();
    }

    /// See [`signer::Signer::confirm_disk`].
    pub fn confirm_disk(&mut self) -> Result<(), Unconfirmable> {
        self.cx.keys.signer.confirm_disk()
    }

    /// See [`signer::Signer::vouch_for_seal`]. If any node holds a later seal, that seal may be undone.
    pub fn vouch_for_seal(&mut self, newest: SealNumber) {
        self.cx.keys.signer.vouch_for_seal(newest);
    }

    /// See [`signer::Signer::discard_record`].
    pub fn discard_record(&mut self) {
        self.cx.keys.signer.discard_record();
        self.sealing.reload();
    }

    /// From now on this node's signers approve `proposal` and no other change of device, or none at all. It lapses at a restart,
    /// or after two weeks.
    pub fn approve(&mut self, proposal: Option<DeviceProposal>) -> Result<(), RequestError> {
        self.approval.set(&self.cx, proposal, self.stepped_at)
    }

    /// From now on this node's signers approve `amendment` and no other, or none at all. It lapses at a restart, or after two weeks.
    pub fn approve_amendment(&mut self, amendment: Option<Amendment>) -> Result<(), Unapprovable> {
        self.approval.set_amendment(&self.cx, amendment, self.stepped_at)
    }

    /// Lifts the alarm for an undone credit, while the vault is whole and the loss is at most `most`. Returns false if
    /// there is no such alarm.
    pub fn accept_loss(&mut self, most: Sats) -> bool {
        self.cx.custody.accept_loss(most, &self.cx.chain)
    }

    /// From now on a member takes no peer but these for a device, and so proves its key to no other.
    pub fn list_hosts(&mut self, hosts: BTreeSet<PeerId>) {
        self.presence.hosts = Some(hosts);
    }

    /// From now on this node signs nothing that one of `devices` proposes.
    pub fn refuse_coordinators(&mut self, devices: Vec<Key>) {
        self.cx.custody.refuse_coordinators(devices);
    }
}
