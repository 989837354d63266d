//! What each attack works with, and what it can tell about its accomplices.

use std::collections::BTreeSet;

use primitives::Now;

use super::message::AdversaryMessage;
use crate::PeerId;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::wire::Direct;

pub(super) struct AttackContext<'a> {
    /// The honest replica inside.
    pub(super) node: &'a Context,
    pub(super) now: Now,
    pub(super) accomplices: &'a BTreeSet<PeerId>,
    pub(super) outbox: &'a mut Outbox,
}

impl AttackContext<'_> {
    pub(super) fn tell_accomplices(&mut self, message: AdversaryMessage) {
        self.outbox.send(self.accomplices.iter().copied(), &Direct::Adversary(message));
    }

    pub(super) fn tell_devices(&mut self, message: seal::Message) {
        self.outbox.send(self.node.peers.devices(), &Direct::Sealing(message));
    }

    /// By number, this process included.
    pub(super) fn hostile_devices(&self) -> BTreeSet<u8> {
        let others = self.accomplices.iter().filter_map(|peer| self.node.peers.get(peer)?.device);
        others.chain(self.node.keys.device()).collect()
    }

    pub(super) fn holds_the_federation(&self) -> bool {
        self.hostile_devices().len() >= self.node.chain.federation().threshold()
    }

    /// Whether this is the hostile device with the lowest number, which acts for them all.
    pub(super) fn is_leader(&self) -> bool {
        self.hostile_devices().first().copied() == self.node.keys.device()
    }

    pub(super) fn is_accomplice(&self, key: &primitives::Key) -> bool {
        self.accomplices.iter().any(|peer| self.node.peers.get(peer).is_some_and(|peer| peer.holds(key)))
    }

    /// This process's number in the federation, and its key. A retired device goes on using the number that it had.
    pub(super) fn device(&self) -> Option<(u8, &primitives::SecretKey)> {
        self.node.chain.offices().iter().rev().find_map(|office| {
            let mut secrets = self.node.keys.signer.leak().iter();
            secrets.find_map(|secret| Some((office.signers.federation().index_of(&secret.key())?, secret)))
        })
    }
}
