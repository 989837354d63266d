//! What an operator tells this node's signers.

use std::collections::BTreeSet;

use chain::{Amendment, DeviceProposal, RequestError};
use primitives::{Key, Now, Sats};
use signer::{Newest, Unconfirmable};

use super::Replica;
use crate::{Contradiction, Order, Override, PeerId, Unapprovable};

/// The operator's controls over this node's signers.
pub struct Operator<'a> {
    replica: &'a mut Replica,
}

impl Replica {
    /// The operator's controls over this node's signers.
    pub fn operator(&mut self) -> Operator<'_> {
        Operator { replica: self }
    }
}

impl Operator<'_> {
    /// See [`signer::Signer::pause`]. [Sync](Replica::sync) before telling the operator.
    pub fn pause(self, now: Now) {
        self.replica.advance_clock(now);
        self.replica.cx.keys.signer.pause(&self.replica.cx.chain);
    }

    /// Ends the pause, if there is one.
    pub fn unpause(self) {
        self.replica.cx.keys.signer.unpause();
    }

    /// Lets this device take part in the network's first start, because its key has never signed.
    ///
    /// Saved withdrawals can be lost if a later start is told so too, once the device [has rejoined](super::Signers::has_rejoined).
    pub fn allow_founding(self) {
        self.replica.cx.keys.signer.allow_founding();
    }

    /// See [`signer::Signer::confirm_disk`].
    pub fn confirm_disk(self) -> Result<(), Unconfirmable> {
        self.replica.cx.keys.signer.confirm_disk()
    }

    /// Has the device [vouch](Self::vouch_for) for what `order` names once it has heard the other devices and read Basalt, unless they
    /// contradict that. [`Signers::overriding`](super::Signers::overriding) shows what becomes of it. A refusal leaves the record as it was.
    pub fn order_override(self, order: Order) -> Result<(), Contradiction> {
        let Replica { cx, rejoining, stepped_at, .. } = self.replica;
        rejoining.overriding =
            match order.discards_record || cx.keys.signer.is_asking() || cx.keys.signer.floor().is_some() {
                true => Override::of(cx, order, *stepped_at),
                false => Override::None,
            };
        if let Override::Refused(contradiction) = rejoining.overriding { Err(contradiction) } else { Ok(()) }
    }

    /// Has the device [confirm its disk](Self::confirm_disk) once it has looked at Basalt, unless a payout there contradicts that.
    pub fn order_confirmation(self) -> Result<(), Unconfirmable> {
        let is_cold = self.replica.cx.keys.signer.check_confirmation()?;
        self.replica.rejoining.overriding =
            if is_cold { Override::confirmation(self.replica.stepped_at) } else { Override::None };
        Ok(())
    }

    /// See [`signer::Signer::vouch_for`]. Nothing is checked, and if any node holds a later seal, that seal may be undone.
    pub fn vouch_for(self, newest: impl Into<Newest>) {
        self.replica.rejoining.overriding = Override::None;
        self.replica.cx.keys.signer.vouch_for(newest);
    }

    /// See [`signer::Signer::discard_record`].
    pub fn discard_record(self) {
        self.replica.cx.keys.signer.discard_record();
        self.replica.sealing.reload();
    }

    /// From now on this node's signers approve `proposal` and no other change of device, or none at all. It lapses at a restart,
    /// or after two weeks.
    pub fn approve(self, proposal: Option<DeviceProposal>) -> Result<(), RequestError> {
        self.replica.approval.set(&self.replica.cx, proposal, self.replica.stepped_at)
    }

    /// From now on this node's signers approve `amendment` and no other, or none at all. It lapses at a restart, or after two weeks.
    pub fn approve_amendment(self, amendment: Option<Amendment>) -> Result<(), Unapprovable> {
        self.replica.approval.set_amendment(&self.replica.cx, amendment, self.replica.stepped_at)
    }

    /// Lifts the alarm for an undone credit, while the vault is whole and the loss is at most `most`. Returns false if
    /// there is no such alarm.
    pub fn accept_loss(self, most: Sats) -> bool {
        self.replica.cx.custody.accept_loss(most, &self.replica.cx.chain)
    }

    /// From now on a member takes no peer but these for a device, and so proves its key to no other.
    pub fn list_hosts(self, hosts: BTreeSet<PeerId>) {
        self.replica.presence.hosts = Some(hosts);
    }

    /// From now on each Basalt block must take 2 to the power of so many hashes, unless genesis asks for more.
    pub fn require_basalt_work(self, bits: u8) {
        self.replica.cx.custody.require_basalt_work(bits);
    }

    /// From now on Basalt's blocks from height `from` must be signed by `key`, unless genesis names a key.
    pub fn require_basalt_signatures(self, key: primitives::Key, from: primitives::BasaltHeight) {
        self.replica.cx.custody.require_basalt_signatures(key, from);
    }

    /// From now on this node signs nothing that one of `devices` proposes.
    pub fn refuse_coordinators(self, devices: Vec<Key>) {
        self.replica.cx.custody.refuse_coordinators(devices);
    }
}
